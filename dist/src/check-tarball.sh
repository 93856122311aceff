#!/usr/bin/env bash
# Unpacks the built tarball outside the checkout, checks its class data archive and runs the demo from it.
set -euo pipefail
directory=$(mktemp --directory --tmpdir 'spongepool tarball.XXXXXX')
trap 'rm -rf "$directory"' EXIT
tar --extract --file "$(dirname "$0")"/../target/spongepool-*.tar.gz --directory "$directory" --strip-components=1
cd "$directory"
bin/spongepool archive-classes
loaded_classes=$(SPONGEPOOL_JAVA_OPTS='--dry-run -Xlog:class+load' bin/spongepool node)
grep 'NodeMain source: shared objects file' <<<"$loaded_classes"
timeout 900 bin/spongepool demo
