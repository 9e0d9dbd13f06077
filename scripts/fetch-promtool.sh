#!/bin/sh
# Puts promtool, which tests the alert rules, into .tools. Installing Debian's package would start a server too.
set -eu
cd "$(dirname "$0")/.."
mkdir -p .tools
tools=$PWD/.tools
cd "$(mktemp -d)"
trap 'rm -rf "$PWD"' EXIT
# From Debian 13 on, it has a package of its own.
download() { apt-get -qq download promtool 2>/dev/null || apt-get -qq download prometheus; }
download || { apt-get -qq update && download; }
dpkg-deb --extract ./*.deb .
mv usr/bin/promtool "$tools"
"$tools/promtool" --version
