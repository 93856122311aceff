package io.spongepool.node.admin;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;

/** Converts the administrative documents, which are records, to and from JSON. */
public final class Json {
    private static final Gson GSON = new GsonBuilder().serializeNulls().create();

    private Json() {}

    public static String formatJson(Record document) {
        return GSON.toJson(document);
    }

    public static <T extends Record> T parseJson(String json, Class<T> type) {
        return GSON.fromJson(json, type);
    }
}
