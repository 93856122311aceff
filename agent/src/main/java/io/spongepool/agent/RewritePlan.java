package io.spongepool.agent;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Everything that an agent changes in, and assumes about, one engine. Classes have their internal names, and each is in
 * only one map, with the sites that it must contain.
 *
 * @param spillSitesByClass every class that handles a spill file
 * @param allowedFileCalls as {@code owner.name}, the other methods to which those classes may pass a {@code File}
 * @param taskSitesByClass the classes that run a task or publish its output, whose own file access is not checked
 */
public record RewritePlan(
        String engineName,
        Map<String, List<CallSite>> spillSitesByClass,
        Set<String> allowedFileCalls,
        Map<String, List<CallSite>> taskSitesByClass) {
    Set<String> listClassNames() {
        Set<String> classNames = new TreeSet<>(spillSitesByClass.keySet());
        classNames.addAll(taskSitesByClass.keySet());
        return classNames;
    }

    boolean containsClass(String className) {
        return handlesSpillFiles(className) || taskSitesByClass.containsKey(className);
    }

    boolean handlesSpillFiles(String className) {
        return spillSitesByClass.containsKey(className);
    }

    List<CallSite> getSites(String className) {
        return Objects.requireNonNull(
                (handlesSpillFiles(className) ? spillSitesByClass : taskSitesByClass).get(className));
    }
}
