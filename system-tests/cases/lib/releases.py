"""Builds earlier releases from the repository's history."""
import atexit

from .fleet import *

RELEASE_0_2_0 = "1ab9638"
os.environ["SPONGEPOOL_BUILD"] = "never"


def build_release(commit=RELEASE_0_2_0, module="cli"):
    """Returns the home of the release: SPONGEPOOL_OLD_HOME if that names a built one, and otherwise a temporary directory."""
    if "SPONGEPOOL_OLD_HOME" in os.environ:
        return os.environ["SPONGEPOOL_OLD_HOME"]
    home = tempfile.mkdtemp(prefix="release")
    atexit.register(shutil.rmtree, home)
    # Maven writes terminal codes without a line break to standard error, even in batch mode.
    run_shell(f"git archive {commit} | tar -x -C {home} && cd {home} && mvn -B -o -q -Dquick -DskipTests package -pl {module} -am 2>&1")
    return home
