package io.spongepool.core.common;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers several asynchronous reads into one result, and releases all of them after the first failure. */
public final class PayloadCollector {
    private final @Nullable Payload[] payloads;
    private final Callback<List<Payload>> callback;
    private int pendingCount;
    private boolean failed;

    public PayloadCollector(int count, Callback<List<Payload>> callback) {
        this.payloads = new Payload[count];
        this.pendingCount = count;
        this.callback = callback;
    }

    public Callback<Payload> createCallback(int index) {
        return Callback.of(payload -> onSuccess(index, payload), this::onFailure);
    }

    private void onSuccess(int index, Payload payload) {
        if (failed) {
            payload.release();
            return;
        }
        payloads[index] = payload;
        if (--pendingCount == 0) {
            callback.onSuccess(List.of(payloads));
        }
    }

    private void onFailure(Failure failure) {
        if (failed) {
            return;
        }
        failed = true;
        for (Payload payload : payloads) {
            if (payload != null) {
                payload.release();
            }
        }
        callback.onFailure(failure);
    }
}
