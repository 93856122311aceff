package io.spongepool.core.message;

import java.util.List;

/**
 * The members that a tracker remembers.
 *
 * @param historyMillis for how long the tracker has collected reports, over all its restarts
 */
public record Roster(long historyMillis, List<SilentMember> members) {}
