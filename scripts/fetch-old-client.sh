#!/bin/sh
# Builds the oldest release whose clients this one serves, from this repository's history, into .tools/old-client.
# The tests run it with the libraries of .venv.
set -eu
cd "$(dirname "$0")/.."
release=b425ade8 # 0.8.0

[ "$(git rev-parse --is-shallow-repository)" = false ] || git fetch --quiet --unshallow
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git archive "$release" pyproject.toml README.md src | tar -x -C "$source"
.venv/bin/pip install --quiet --no-deps --upgrade --target .tools/old-client "$source"
