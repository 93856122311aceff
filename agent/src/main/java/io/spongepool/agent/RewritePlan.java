package io.spongepool.agent;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Everything that an agent changes in, and assumes about, one engine.
 *
 * @param sitesByClass by internal name, every class that handles a spill file, with the calls that it must contain
 * @param allowedFileCalls as {@code owner.name}, the other methods to which those classes may pass a {@code File}
 */
public record RewritePlan(String engineName, Map<String, List<CallSite>> sitesByClass, Set<String> allowedFileCalls) {}
