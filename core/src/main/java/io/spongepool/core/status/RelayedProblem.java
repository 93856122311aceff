package io.spongepool.core.status;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A problem of the silent member at {@code address}. A tracker lists it among its own, which every release displays. */
public record RelayedProblem(String address, Problem problem) {
    private static final Pattern MESSAGE = Pattern.compile("From the last report of (\\S+): (.*)", Pattern.DOTALL);

    public static Optional<RelayedProblem> decodeProblem(Problem listed) {
        Matcher matcher = MESSAGE.matcher(listed.message());
        return matcher.matches()
                ? Optional.of(new RelayedProblem(
                        matcher.group(1), new Problem(listed.critical(), listed.title(), matcher.group(2))))
                : Optional.empty();
    }

    public Problem encodeProblem() {
        return new Problem(
                problem.critical(), problem.title(), "From the last report of " + address + ": " + problem.message());
    }
}
