#!/usr/bin/env bash
# Unpacks the built tarball outside the checkout and runs the demo from it.
set -euo pipefail
directory=$(mktemp --directory --tmpdir 'spongepool tarball.XXXXXX')
trap 'rm -rf "$directory"' EXIT
tar --extract --file "$(dirname "$0")"/../target/spongepool-*.tar.gz --directory "$directory" --strip-components=1
cd "$directory"
timeout 900 bin/spongepool demo
