package io.spongepool.core.api;

import java.util.function.Consumer;

/** Receives the result of an asynchronous operation, exactly once, on the core executor. */
public interface Callback<T> {
    void onSuccess(T result);

    void onFailure(Failure failure);

    static <T> Callback<T> of(Consumer<T> successHandler, Consumer<Failure> failureHandler) {
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                successHandler.accept(result);
            }

            @Override
            public void onFailure(Failure failure) {
                failureHandler.accept(failure);
            }
        };
    }
}
