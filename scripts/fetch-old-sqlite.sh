#!/bin/sh
# Installs SQLite 3.34, which RHEL 9 has, into .tools/old-sqlite, for the tests. It needs micromamba and a C compiler.
set -eu
folder="$(cd "$(dirname "$0")/.." && pwd)/.tools/old-sqlite"
micromamba create --yes --quiet --prefix "$folder" --override-channels --channel conda-forge sqlite=3.34
# A Python that was built with a newer SQLite needs these two to load. Hedgerow calls neither.
echo 'void abort(void); void sqlite3_serialize(void) { abort(); } void sqlite3_deserialize(void) { abort(); }' |
    cc -shared -fPIC -x c - -o "$folder/stubs.so"
