#!/usr/bin/env bash
# Installs the JDKs that tests need besides Java 17, as /opt/jdks/VERSION. Debian 12 has none of them.
set -euo pipefail

for version in 8 11 21 25; do
  [[ -x /opt/jdks/$version/bin/java ]] && continue
  prefix=/opt/jdks/.conda-$version
  micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "openjdk=$version"
  # Packages after Java 8 have the home in a subdirectory.
  [[ -d $prefix/lib/jvm ]] && prefix=$prefix/lib/jvm
  ln -sfn "$prefix" "/opt/jdks/$version"
done
