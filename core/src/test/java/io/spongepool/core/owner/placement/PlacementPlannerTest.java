package io.spongepool.core.owner.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.owner.placement.PlacementPlanner.Action;
import io.spongepool.core.owner.placement.PlacementPlanner.Availability;
import io.spongepool.protocol.TierBytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rates are in MB/s and sizes in MB. The link's rate is 1,000. */
class PlacementPlannerTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        local memory is nearest             | OPEN memory 150        | OPEN memory 1000          | 0   | 0    | -              | LOCAL
        remote memory spares the disk       | OPEN disk 150          | OPEN memory 1000          | 0   | 0    | backlog        | STRIPE
        a slow writer waits for the link    | OPEN disk 150          | BACKED_UP memory 1000     | 0   | 1000 | -              | WAIT
        the disk adds to a full link        | OPEN disk 150          | BACKED_UP memory 1000     | 20  | 1000 | backlog        | LOCAL
        but not if it delays the read       | OPEN disk 150          | BACKED_UP memory 1000     | 50  | 1000 | backlog copy   | WAIT
        or if other jobs use it             | OPEN disk 150 busy     | BACKED_UP memory 1000     | 20  | 1000 | backlog        | WAIT
        a busy disk beats slower holders    | OPEN disk 75 busy      | BACKED_UP memory 30       | 900 | 1000 | backlog        | LOCAL
        a clean copy saves the read         | OPEN disk 150          | BACKED_UP memory 200      | 900 | 1000 | backlog copy   | LOCAL_WITH_CLEAN_COPY
        without one the holders are faster  | OPEN disk 150          | BACKED_UP memory 200      | 900 | 1000 | backlog        | WAIT
        at the peak every chunk has a copy  | OPEN disk 150          | CLOSED memory 200 busy    | 0   | 1000 | backlog copy   | LOCAL_WITH_CLEAN_COPY
        unless the link is slower           | OPEN disk 2000         | CLOSED memory 200 busy    | 900 | 0    | backlog copy   | LOCAL
        or hardly faster                    | OPEN disk 900          | CLOSED memory 200 busy    | 900 | 0    | backlog copy   | LOCAL
        many disks read faster than one     | OPEN disk 150          | OPEN disk 600             | 900 | 0    | -              | STRIPE
        a far faster disk goes first        | OPEN disk 5000         | OPEN memory 1000          | 0   | 0    | -              | LOCAL
        even if other jobs use it           | OPEN disk 5000 busy    | OPEN memory 1000          | 0   | 0    | backlog        | LOCAL
        a slow link adds to that disk       | BACKED_UP disk 5000    | OPEN memory 1000          | 900 | 40   | backlog        | STRIPE
        but not if it delays the merge      | BACKED_UP disk 5000    | OPEN memory 1000          | 900 | 100  | backlog        | WAIT
        or if the disk's chunks stay cached | BACKED_UP memory 2500  | OPEN memory 1000          | 0   | 0    | backlog        | WAIT
        strict order waits for memory       | OPEN disk 150          | BACKED_UP memory 100      | 0   | 1000 | backlog strict | WAIT
        the only path with space is used    | CLOSED disk 150        | OPEN disk 10              | 0   | 0    | -              | STRIPE
        a full queue is not a full cluster  | BACKED_UP disk 150     | CLOSED disk 10            | 0   | 0    | backlog        | WAIT
        no path has space                   | CLOSED disk 150        | CLOSED disk 10            | 0   | 0    | backlog        | NO_SPACE
        """)
    void choosesPath(
            String name,
            String local,
            String remote,
            long localDiskBytes,
            long remoteMemoryBytes,
            String flags,
            Action expected) {
        var snapshot = new PlacementPlanner.Snapshot(
                parsePath(local),
                parsePath(remote),
                8,
                flags.contains("copy"),
                1000,
                1200,
                new TierBytes(0, remoteMemoryBytes, localDiskBytes, 0),
                flags.contains("backlog"),
                flags.contains("strict"));

        assertThat(PlacementPlanner.planNextChunks(snapshot)).isEqualTo(expected);
    }

    private static PlacementPlanner.Path parsePath(String text) {
        String[] fields = text.split(" ", -1);
        return new PlacementPlanner.Path(
                Availability.valueOf(fields[0]),
                fields[1].equals("memory"),
                text.endsWith("busy"),
                Long.parseLong(fields[2]));
    }
}
