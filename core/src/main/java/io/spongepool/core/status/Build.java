package io.spongepool.core.status;

/** The release and the source commit of a node's code. An unknown value is empty. */
public record Build(String version, String commit) {
    public static final Build UNKNOWN = new Build("", "");

    @Override
    public String toString() {
        return (version.isEmpty() ? "unknown" : version) + (commit.isEmpty() ? "" : " (" + commit + ")");
    }
}
