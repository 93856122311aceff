#!/usr/bin/env bash
# Lays out the installation directories and writes the tarball. Usage: stage.sh VERSION
# Each program keeps the class path that Maven resolved for it, because the node and Hadoop need different versions of
# the same libraries. One assembly descriptor would merge them.
set -euo pipefail
umask 022
version=$1
cd "$(dirname "$0")/../.."

copy_program() {
  local destination=$1 module=$2 jars
  IFS=: read -ra jars <<<"$module/target/spongepool-$module-$version.jar:$(<"$module/target/classpath")"
  install -D --mode=644 --target-directory="$destination/lib" "${jars[@]}"
  (IFS=: && echo "${jars[*]##*/}") >"$destination/lib/$module.classpath"
}

copy_adapter() {
  local destination=$1 module=${2#engines/} name
  name=$2/target/spongepool-$module-$version
  if [[ -f $name-all.jar ]]; then
    name+=-all
  fi
  install -D --mode=644 "$name.jar" "$destination/adapters/spongepool-$module.jar"
}

# Usage: stage_installation DESTINATION PROGRAM_MODULE...
stage_installation() {
  local destination=$1 module release
  rm -rf "$destination"
  for module in "${@:2}"; do
    copy_program "$destination" "$module"
  done
  for module in protocol client engines/{hadoop,spark,pig,tez,hive,flink}; do
    copy_adapter "$destination" "$module"
  done
  # One jar, so that a task cannot load the client and the protocol from different releases.
  cp "$destination/adapters/spongepool-client.jar" "$destination/lib/spongepool-client-all.jar"
  jar --update --file "$destination/lib/spongepool-client-all.jar" -C protocol/target/classes io
  # Releases up to 0.2.0 printed these names for the class paths of tasks, which outlive an upgrade.
  for module in protocol client; do
    for release in 0.1.0 0.2.0; do
      cp "$destination/adapters/spongepool-$module.jar" "$destination/lib/spongepool-$module-$release.jar"
    done
  done
  [[ ! -f $class_list ]] || install --mode=644 "$class_list" "$destination/lib"
  cp -r bin docs journal ./*.md dist/src/monitoring dist/src/deb/*.service "$destination"
}

# Records the classes that a node loads at start-up, for 'spongepool archive-classes'.
record_class_list() (
  directory=$(mktemp --directory) || exit
  # The node has its own session, so the signal that interrupts a build does not reach it.
  trap 'bin/spongepool cluster stop --dir "$directory/pool" &>/dev/null; rm -rf "$directory"' EXIT
  SPONGEPOOL_JAVA_OPTS=-XX:DumpLoadedClassList=classlist env --chdir="$directory" \
    "$PWD/bin/spongepool" cluster start --dir pool --nodes 1 --memory 16m --disk 16m >/dev/null &&
    bin/spongepool cluster stop --dir "$directory/pool" >/dev/null &&
    cp "$directory/pool/node-0/classlist" "$class_list"
)

export SPONGEPOOL_BUILD=never
class_list=node/target/node.classlist
if ! record_class_list; then
  echo "stage.sh: a node cannot run on this machine, so the packages have no current class list" >&2
elif ! bin/spongepool archive-classes; then
  echo "stage.sh: nodes of this checkout will start without a class data archive" >&2
fi

stage_installation dist/target/deb node cli client report mount
stage_installation "dist/target/spongepool-$version" node cli client report mount demo bench
tar --create --file="dist/target/spongepool-$version.tar.gz" --use-compress-program='gzip --fast' \
  --owner=0 --group=0 --sort=name --directory=dist/target "spongepool-$version"
