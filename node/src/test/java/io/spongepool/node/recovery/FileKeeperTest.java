package io.spongepool.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.spongepool.node.metadata.DiskMirrorKeeper;
import io.spongepool.node.os.TmpfsDirectoryFactory;
import io.spongepool.node.storage.memory.MappedFile;
import io.spongepool.node.storage.memory.MemoryDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileKeeperTest {
    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path memory;

    @Test
    void runsOnlyFirstRestorerBeforeItRecreatesMappedFiles() throws Exception {
        MemoryDirectory directory = new MemoryDirectory(memory, List::of);
        Path log = memory.resolve("metadata-0");
        List<Boolean> existenceResults = new CopyOnWriteArrayList<>();
        FileKeeper.Restorer observer = () -> existenceResults.add(Files.exists(log));
        try (MappedFile file = directory.createFile(log, 4096, false)) {
            file.allocateRange(0, 4096);
            Files.delete(log);
            DiskMirrorKeeper diskMirror = new DiskMirrorKeeper(
                    directory,
                    new DiskMirrorKeeper.Locations(List::of, memory, 0, 0),
                    null,
                    Runnable::run,
                    false,
                    ByteBufAllocator.DEFAULT);
            FileKeeper keeper = new FileKeeper(directory, diskMirror, observer, List.of(observer));
            keeper.start();
            keeper.stop();
        }
        assertThat(existenceResults).startsWith(false, true);
    }
}
