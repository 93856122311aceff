package io.spongepool.hadoop;

import java.util.List;
import java.util.Map;
import org.apache.hadoop.yarn.api.records.ApplicationSubmissionContext;
import org.apache.hadoop.yarn.api.records.ContainerLaunchContext;
import org.apache.hadoop.yarn.api.records.Resource;
import org.apache.hadoop.yarn.client.api.YarnClient;
import org.apache.hadoop.yarn.conf.YarnConfiguration;

/** Submits a YARN application of one container. Arguments: {@code MEMORY_MIB SHELL_COMMAND [QUEUE]}. */
public final class ContainerSubmitter {
    private ContainerSubmitter() {}

    public static void main(String[] arguments) throws Exception {
        try (YarnClient client = YarnClient.createYarnClient()) {
            client.init(new YarnConfiguration());
            client.start();
            ApplicationSubmissionContext application =
                    client.createApplication().getApplicationSubmissionContext();
            application.setMaxAppAttempts(1);
            application.setQueue(arguments.length > 2 ? arguments[2] : "default");
            application.setResource(Resource.newInstance(Long.parseLong(arguments[0]), 1));
            Map<String, String> environment = Map.of("CLASSPATH", System.getProperty("java.class.path"));
            application.setAMContainerSpec(
                    ContainerLaunchContext.newInstance(Map.of(), environment, List.of(arguments[1]), null, null, null));
            client.submitApplication(application);
        }
    }
}
