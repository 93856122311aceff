package io.spongepool.pig;

import static io.spongepool.agent.CallSite.OPEN_INPUT;
import static io.spongepool.agent.CallSite.OPEN_OUTPUT;

import io.spongepool.agent.CallSite;
import io.spongepool.agent.RewritePlan;
import io.spongepool.agent.SpillTransformer;
import java.lang.instrument.Instrumentation;
import org.jspecify.annotations.Nullable;

/** The entry point of {@code -javaagent:spongepool-pig.jar[=SOCKET]}. */
public final class PigAgent {
    private static final String DATA = "org/apache/pig/data/";
    private static final String HOOKS = "io/spongepool/pig/PigHooks.";
    private static final String COMMITTER =
            "org/apache/pig/backend/hadoop/executionengine/mapReduceLayer/PigOutputCommitter";
    private static final String FETCH_STORE = "org/apache/pig/backend/hadoop/executionengine/fetch/FetchPOStoreImpl";
    private static final String OPERATORS =
            "org/apache/pig/backend/hadoop/executionengine/physicalLayer/relationalOperators/";
    private static final String CONTEXT_PARAMETER = "(Lorg/apache/hadoop/mapreduce/TaskAttemptContext;)";

    private static final CallSite BEGIN_TASK = new CallSite(
            CallSite.Kind.METHOD_ENTRY_WITH_ARGUMENT,
            COMMITTER + ".setupTask" + CONTEXT_PARAMETER + "V",
            HOOKS + "beginTask" + CONTEXT_PARAMETER + "V");
    /** Unlike commitTask, Hadoop also calls this for a map whose only output is the shuffle. */
    private static final CallSite CHECK_TASK = new CallSite(
            CallSite.Kind.METHOD_ENTRY_WITH_ARGUMENT,
            COMMITTER + ".needsTaskCommit" + CONTEXT_PARAMETER + "Z",
            HOOKS + "checkTask" + CONTEXT_PARAMETER + "V");

    /** A direct fetch, as for DUMP with LIMIT, runs in Pig's own JVM and has no PigOutputCommitter. */
    private static final CallSite BEGIN_FETCH = new CallSite(
            CallSite.Kind.METHOD_ENTRY,
            FETCH_STORE + ".createStoreFunc(L" + OPERATORS + "POStore;)Lorg/apache/pig/StoreFuncInterface;",
            HOOKS + "beginFetch()V");

    private static final CallSite CHECK_FETCH =
            new CallSite(CallSite.Kind.METHOD_ENTRY, FETCH_STORE + ".tearDown()V", HOOKS + "checkOutput()V");

    private static final CallSite CREATE_SPILL_FILE = new CallSite(
            CallSite.Kind.REPLACE_WITH_CALLER,
            "java/io/File.createTempFile(Ljava/lang/String;Ljava/lang/String;)Ljava/io/File;",
            HOOKS + "createSpillFile(Ljava/lang/String;Ljava/lang/String;Ljava/lang/Object;)Ljava/io/File;");

    private static final RewritePlan PLAN = new RewritePlan("Pig")
            .addSpillClass(DATA + "DefaultAbstractBag", CREATE_SPILL_FILE, OPEN_OUTPUT)
            .addSpillClass(DATA + "DefaultDataBag$DefaultDataBagIterator", OPEN_INPUT)
            .addSpillClass(DATA + "SortedDataBag$SortedDataBagIterator", OPEN_INPUT)
            .addSpillClass(DATA + "DistinctDataBag$DistinctDataBagIterator", OPEN_INPUT)
            .addSpillClass(DATA + "InternalCachedBag$CachedBagIterator", OPEN_INPUT)
            .addSpillClass(DATA + "InternalSortedBag$SortedDataBagIterator", OPEN_INPUT)
            .addSpillClass(DATA + "InternalDistinctBag$DistinctDataBagIterator", OPEN_INPUT)
            .addSpillClass(DATA + "FileList")
            // DefaultAbstractBag creates java.io.tmpdir with these.
            .allowFileCalls("java/io/File.<init>", "java/io/File.mkdir")
            .addTaskClass(COMMITTER, BEGIN_TASK, CHECK_TASK)
            .addTaskClass(FETCH_STORE, BEGIN_FETCH, CHECK_FETCH);

    private PigAgent() {}

    public static void premain(@Nullable String argument, Instrumentation instrumentation) {
        PigHooks.setSocket(argument);
        SpillTransformer.installPlan(PLAN, instrumentation);
    }

    static boolean hasRewrittenIterator(Class<?> type) {
        String prefix = type.getName().replace('.', '/') + "$";
        return PLAN.listClassNames().stream().anyMatch(name -> name.startsWith(prefix));
    }
}
