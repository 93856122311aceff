#!/usr/bin/env bash
# Unpacks the built tarball outside the checkout, checks its links and its class data archive, and runs the demo from it.
set -euo pipefail
log_directory=$(realpath "$(dirname "$0")/../../report/src/test/logs")
directory=$(mktemp --directory --tmpdir 'spongepool tarball.XXXXXX')
trap 'rm -rf "$directory"' EXIT
tar --extract --file "$(dirname "$0")"/../target/spongepool-*.tar.gz --directory "$directory" --strip-components=1
cd "$directory"
# The manual's relative links must resolve inside the installation.
grep --only-matching --with-filename --perl-regexp '\]\(\K[^)#:]+(?=[)#])' ./*.md docs/*.md |
  while IFS=: read -r page target; do
    ls --directory "${page%/*}/$target" >/dev/null
  done
bin/spongepool archive-classes
archive_log=$(SPONGEPOOL_JAVA_OPTS='--dry-run -Xshare:on -Xlog:cds' bin/spongepool node)
grep 'lib/node-[0-9]*\.jsa' <<<"$archive_log"
# The JVM would crash with SIGBUS if the launcher passed it a truncated archive.
chmod u+w lib/node-*.jsa
truncate --size=5M lib/node-*.jsa
SPONGEPOOL_JAVA_OPTS=--dry-run bin/spongepool node
bin/spongepool archive-classes
# Red Hat 7, whose kernel is the oldest supported one, has Bash 4.2.
BASH_COMPAT=4.2 SPONGEPOOL_JAVA_OPTS=--dry-run bin/spongepool node
# A task's class path must outlast an upgrade, also if an earlier release printed it.
IFS=: read -ra client_jars <<<"$(bin/spongepool classpath)"
[[ ${client_jars[*]##*/} != *[0-9]* ]]
ls "${client_jars[@]}" lib/spongepool-{client,protocol}-0.{1,2}.0.jar
# A task that opened two jars could mix two releases.
javap -cp "${client_jars[0]}" io.spongepool.client.SpillSession io.spongepool.protocol.InitialGrant >/dev/null
bin/spongepool report "$log_directory"/{mapreduce,spark} --top 1 --html report.html
mkdir mounted
bin/spongepool mount mounted --socket missing.sock --local-directory . &
mount_process=$!
trap 'kill "$mount_process"; wait; rm -rf "$directory"' EXIT
until mountpoint --quiet mounted; do
  kill -0 "$mount_process"
  sleep 0.1
done
cp report.html mounted
cmp report.html mounted/report.html
timeout 900 bin/spongepool demo
