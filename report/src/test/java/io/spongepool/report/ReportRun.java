package io.spongepool.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;

/** The outcome of one run of the command in the test's JVM. */
record ReportRun(int exitCode, String output, String errorOutput) {
    static ReportRun runReport(Object... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errorOutput = new StringWriter();
        int exitCode = ReportMain.runCommand(
                new PrintWriter(output),
                new PrintWriter(errorOutput),
                Stream.of(arguments).map(Object::toString).toArray(String[]::new));
        return new ReportRun(exitCode, output.toString(), errorOutput.toString());
    }

    JsonNode parseJson() throws IOException {
        return new ObjectMapper().readTree(output);
    }

    List<JsonNode> getRows(String field) throws IOException {
        return parseJson().required(field).valueStream().toList();
    }

    JsonNode getOnlyJob() throws IOException {
        List<JsonNode> jobs = getRows("jobs");
        if (jobs.size() != 1) {
            throw new AssertionError("Expected one job, but got " + jobs + "; " + errorOutput);
        }
        return jobs.get(0);
    }

    long getTotal(String field) throws IOException {
        return parseJson().required("totals").required(field).asLong();
    }
}
