package io.spongepool.core.owner.staging;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.owner.session.OwnedFile;

/** A client's request to add {@code data} to a file at {@code offset}. It owns {@code data} until it ends. */
public record Append(OwnedFile file, long offset, Payload data, boolean seal, Callback<Long> callback) {
    long getEndOffset() {
        return offset + data.length();
    }

    void succeed() {
        data.release();
        callback.onSuccess(file.getLength());
    }

    void fail(Failure failure) {
        data.release();
        callback.onFailure(failure);
    }
}
