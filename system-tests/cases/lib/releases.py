"""Builds earlier releases from the repository's history."""
from .fleet import *


def build_release(commit, build_directory, module="cli"):
    """Returns the home of the release: SPONGEPOOL_OLD_HOME if that names a built checkout, and otherwise build_directory."""
    if "SPONGEPOOL_OLD_HOME" in os.environ:
        return os.environ["SPONGEPOOL_OLD_HOME"]
    run_shell(f"git archive {commit} | tar -x -C {build_directory} && cd {build_directory} && "
              f"mvn -o -q -Dquick -DskipTests package -pl {module} -am")
    return build_directory
