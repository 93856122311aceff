package io.spongepool.node.tenant;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PodTableTest {
    private static final String UID = "0b6e7c1a-52c4-4f0e-9d3b-7a1c2e9f4d58";

    @TempDir
    Path directory;

    /** {@code UID} stands for the pod's id as the cgroupfs driver writes it, and {@code ESCAPED} as the systemd driver does. */
    @ParameterizedTest
    @CsvSource({
        "0::/kubepods.slice/kubepods-burstable.slice/kubepods-burstable-podESCAPED.slice/cri-containerd-1f.scope, analytics",
        "0::/kubepods.slice/kubepods-podESCAPED.slice/crio-1f.scope/container, analytics",
        "0::/kubelet.slice/kubelet-kubepods.slice/kubelet-kubepods-podESCAPED.slice/cri-containerd-1f.scope, analytics",
        "0::/../../kubepods-burstable-podESCAPED.slice/cri-containerd-1f.scope, analytics",
        "0::/../../../besteffort/podUID/1f, analytics",
        "4:memory:/kubepods/burstable/podUID/1f, analytics",
        "0::/kubepods/pod11111111-1111-1111-1111-111111111111/1f/kubepods/podUID, other",
        "0::/kubepods/pod22222222-2222-2222-2222-222222222222/1f,",
        "0::/user.slice/user-1000.slice/user@1000.service/kubepods.slice/kubepods-podESCAPED.slice,",
        "0::/user.slice/x:1:y:/kubepods/podUID,",
        "0::/,"
    })
    void findsNamespaceOnlyInCgroupsOfKubelet(String line, @Nullable String expectedNamespace) throws IOException {
        Files.createDirectory(directory.resolve("analytics_spark-exec-1_" + UID));
        Files.createDirectory(directory.resolve("other_job_11111111-1111-1111-1111-111111111111"));
        String cgroups =
                "5:cpu:/\n" + line.replace("ESCAPED", UID.replace('-', '_')).replace("UID", UID) + "\n";

        assertThat(new PodTable(directory).findNamespace(cgroups)).isEqualTo(Optional.ofNullable(expectedNamespace));
    }

    @Test
    void findsNothingWithoutLogDirectory() {
        assertThat(new PodTable(directory.resolve("missing")).findNamespace("0::/kubepods/pod" + UID + "\n"))
                .isEmpty();
    }
}
