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
        local memory is nearest             | IMMEDIATE memory 150 | OPEN memory 1000      | 0    | 0    | -                   | LOCAL
        remote memory spares the disk       | OPEN disk 150        | OPEN memory 1000      | 0    | 0    | backlog             | STRIPE
        a slow writer waits for the link    | OPEN disk 150        | BACKED_UP memory 1000 | 0    | 1000 | -                   | WAIT
        the disk adds to a full link        | OPEN disk 150        | BACKED_UP memory 1000 | 100  | 1000 | backlog             | LOCAL
        but not if it delays the read       | OPEN disk 150        | BACKED_UP memory 1000 | 200  | 1000 | backlog copy        | WAIT
        or if other jobs use it             | OPEN disk 150        | BACKED_UP memory 1000 | 100  | 1000 | backlog contended   | WAIT
        a busy disk beats slower holders    | OPEN disk 75         | BACKED_UP memory 50   | 900  | 1000 | backlog contended   | LOCAL
        a clean copy saves the read         | OPEN disk 150        | BACKED_UP memory 200  | 900  | 1000 | backlog copy        | LOCAL_WITH_CLEAN_COPY
        without one the holders are faster  | OPEN disk 150        | BACKED_UP memory 200  | 900  | 1000 | backlog             | WAIT
        many disks read faster than one     | OPEN disk 150        | OPEN disk 600         | 900  | 0    | -                   | STRIPE
        a far faster disk goes first        | OPEN disk 5000       | OPEN memory 1000      | 0    | 0    | -                   | LOCAL
        strict order waits for memory       | OPEN disk 150        | BACKED_UP memory 100  | 0    | 1000 | backlog strict      | WAIT
        the only path with space is used    | NO_SPACE disk 150    | OPEN disk 10          | 0    | 0    | -                   | STRIPE
        a full queue is not a full cluster  | BACKED_UP disk 150   | NO_SPACE disk 10      | 0    | 0    | backlog             | WAIT
        no path has space                   | NO_SPACE disk 150    | NO_SPACE disk 10      | 0    | 0    | backlog             | NO_SPACE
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
                flags.contains("contended"),
                flags.contains("copy"),
                1000,
                new TierBytes(0, remoteMemoryBytes, localDiskBytes, 0),
                flags.contains("backlog"),
                flags.contains("strict"));

        assertThat(PlacementPlanner.planNextChunks(snapshot)).isEqualTo(expected);
    }

    private static PlacementPlanner.Path parsePath(String text) {
        String[] fields = text.split(" ", -1);
        return new PlacementPlanner.Path(
                Availability.valueOf(fields[0]), fields[1].equals("memory"), Long.parseLong(fields[2]));
    }
}
