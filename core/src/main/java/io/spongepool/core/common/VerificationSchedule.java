package io.spongepool.core.common;

/** Limits the verifications that health checks request, since any local user can repeat a check without end. */
public final class VerificationSchedule {
    /** A pass counts as recent for this multiple of its own duration. */
    private static final int VALIDITY_TO_DURATION_RATIO = 4;

    private long startNanos = Durations.NEVER;
    private long expiryNanos = Durations.NEVER;

    /** Returns false while a pass over all copies runs or is recent. */
    public boolean isPassDue(long nowNanos) {
        return startNanos == Durations.NEVER && nowNanos >= expiryNanos;
    }

    public void startPass(long nowNanos) {
        startNanos = nowNanos;
    }

    /** Does nothing unless a pass runs. */
    public void finishPass(long nowNanos) {
        if (startNanos != Durations.NEVER) {
            expiryNanos = nowNanos + VALIDITY_TO_DURATION_RATIO * (nowNanos - startNanos);
            startNanos = Durations.NEVER;
        }
    }
}
