#!/usr/bin/env python3
"""Runs the scripts of cases/ side by side against the tarball in dist/target. Requires root and a build."""

import argparse
import enum
import os
import re
import subprocess
import sys
import tarfile
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

MODULE_DIRECTORY = Path(__file__).resolve().parent
CASE_DIRECTORY = MODULE_DIRECTORY / "cases"
LOG_DIRECTORY = MODULE_DIRECTORY / "target" / "case-logs"
EXPECTED_FAILURES_FILE = CASE_DIRECTORY / "expected-failures.tsv"
TIMEOUT_SECONDS = 900


class Outcome(enum.Enum):
    PASSED = "passed"
    FAILED = "FAILED"
    EXPECTED_FAILURE = "failed as expected"
    UNEXPECTED_PASS = "PASSED UNEXPECTEDLY"
    OTHER_FAILURE = "FAILED FOR ANOTHER REASON"


@dataclass(frozen=True)
class Case:
    script: Path
    failure_pattern: re.Pattern[str] | None

    def classify_result(self, exit_code: int, last_line: str) -> Outcome:
        if self.failure_pattern is None:
            return Outcome.PASSED if exit_code == 0 else Outcome.FAILED
        if exit_code == 0:
            return Outcome.UNEXPECTED_PASS
        return Outcome.EXPECTED_FAILURE if self.failure_pattern.search(last_line) else Outcome.OTHER_FAILURE


def read_failure_patterns() -> dict[str, re.Pattern[str]]:
    rows = (line.split("\t") for line in EXPECTED_FAILURES_FILE.read_text().splitlines() if not line.startswith("#"))
    return {name: re.compile(pattern) for name, pattern in rows}


def select_cases(options: argparse.Namespace) -> list[Case]:
    patterns = read_failure_patterns()
    all_names = sorted(path.name for path in CASE_DIRECTORY.iterdir() if path.is_file() and os.access(path, os.X_OK))
    if unknown_names := sorted({*options.names, *patterns} - {*all_names}):
        sys.exit(f"{CASE_DIRECTORY} has no case named {', '.join(unknown_names)}")
    names = dict.fromkeys([*options.names, *(patterns if options.expected_failures else [])] or all_names)
    if options.control:
        return [Case(CASE_DIRECTORY / name, None) for name in names if '"control"' in (CASE_DIRECTORY / name).read_text()]
    return [Case(CASE_DIRECTORY / name, patterns.get(name)) for name in names]


def unpack_installation(output_directory: Path) -> Path:
    """Some cases run as another user, who cannot read the checkout's jars in the local Maven repository."""
    tarballs = list((MODULE_DIRECTORY.parent / "dist" / "target").glob("spongepool-*.tar.gz"))
    if not tarballs:
        sys.exit("dist/target has no tarball; run mvn package -DskipTests")
    with tarfile.open(max(tarballs, key=os.path.getmtime)) as archive:
        archive.extractall(output_directory)
    output_directory.chmod(0o755)
    return next(output_directory.iterdir())


def run_case(case: Case, installation: Path, arguments: Sequence[str]) -> Outcome:
    start_seconds = time.monotonic()
    log_file = LOG_DIRECTORY / f"{case.script.name}.log"
    with log_file.open("w") as log:
        command = ["timeout", "--kill-after=30", str(TIMEOUT_SECONDS), str(case.script), *arguments]
        process = subprocess.run(command, cwd=installation, stdin=subprocess.DEVNULL, stdout=log, stderr=log, check=False)
    last_line = (log_file.read_text(errors="replace").strip().splitlines() or ["no output"])[-1]
    outcome = case.classify_result(process.returncode, last_line)
    # One write, so that the lines of concurrent cases stay whole.
    print(f"{case.script.name} {outcome.value} in {time.monotonic() - start_seconds:.0f} s: {last_line[:400]}\n", end="", flush=True)
    return outcome


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names in cases/; all cases by default")
    parser.add_argument("--expected-failures", action="store_true", help="select the cases of open bugs, besides any names")
    parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 3), help="cases that run at once")
    parser.add_argument("--control", action="store_true", help="leave the trigger out; skips cases without a control")
    return parser.parse_args()


def main() -> int:
    options = parse_arguments()
    cases = select_cases(options)
    arguments = ["control"] if options.control else []
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    # Upgrade cases build an earlier release with git archive.
    os.environ["GIT_DIR"] = subprocess.check_output(["git", "rev-parse", "--absolute-git-dir"], cwd=MODULE_DIRECTORY, text=True).strip()
    with tempfile.TemporaryDirectory(prefix="cases") as directory, ThreadPoolExecutor(options.jobs) as executor:
        installation = unpack_installation(Path(directory))
        outcomes = dict(zip(cases, executor.map(lambda case: run_case(case, installation, arguments), cases), strict=True))
        # The set-up for an open bug may miss its race beside other cases. A case that must pass is never repeated.
        for case in cases:
            if outcomes[case] is Outcome.OTHER_FAILURE:
                outcomes[case] = run_case(case, installation, arguments)
    counts = Counter(outcomes.values())
    print(", ".join(f"{count} {outcome.value}" for outcome, count in counts.items()), f"(logs: {LOG_DIRECTORY})")
    return 1 if counts[Outcome.FAILED] or counts[Outcome.OTHER_FAILURE] else 0


if __name__ == "__main__":
    sys.exit(main())
