#!/usr/bin/env bash
# Uses Tallycast from outside its checkout: install_test.sh demo|find_package|fetch_content BUILD_DIR
set -euo pipefail

here=$(realpath "$(dirname "$0")")
build=$(realpath "$2")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# The tree is moved after it is installed, so nothing in it may depend on its prefix.
install_component() {
  cmake --install "$build" --component "$1" --prefix "$work/staged" >/dev/null
  mv staged prefix
}

case $1 in
  demo)
    install_component program
    ls prefix/share/doc/tallycast/{README.md,CHANGELOG.md,docs/deploy.md,examples/cluster.toml}
    PYTHONPATH=prefix/lib/python3/dist-packages python3 -B -c 'from tallycast import Client'
    prefix/bin/tallycast demo
    ;;
  find_package)
    install_component library
    if grep --recursive --fixed-strings "$(realpath "$here/../..")" --include '*.cmake' prefix; then
      echo "The CMake package refers to the checkout." >&2
      exit 1
    fi
    if grep --recursive --files-with-matches --fixed-strings .gnu.lto_ prefix; then
      echo "The library holds bytecode, which ties it to one release of GCC." >&2
      exit 1
    fi
    cp --recursive prefix/share/doc/libtallycast-dev/examples .
    cmake -S examples -B out -G Ninja -DCMAKE_PREFIX_PATH="$work/prefix"
    nice -n 19 cmake --build out
    read -ra flags < <(PKG_CONFIG_PATH=$(find "$work/prefix" -name pkgconfig) pkg-config --cflags --libs tallycast)
    cc -std=c11 -Wall -Wextra -Wpedantic -Werror examples/count_packets.c -o out/count_packets "${flags[@]}"
    # With no help from pkg-config or CMake.
    plain=(-I prefix/include -L "$(dirname "$(find prefix -name libtallycast.a)")" -ltallycast)
    cc -std=c11 -Wall -Wextra -Wpedantic -Werror examples/drop_floods.c -o out/drop_floods "${plain[@]}"
    c++ -std=c++20 examples/minimal.cpp -o out/minimal "${plain[@]}"
    "$here/run_examples.sh" out
    # The same example from a CMake project in C alone, with each of the two libraries.
    cmake -S "$here/c_alone" -B c_alone -G Ninja -DCMAKE_PREFIX_PATH="$work/prefix"
    cmake --build c_alone
    for kind in static shared; do
      cp "c_alone/$kind" out/count_packets
      "$here/run_examples.sh" out
    done
    python3 "$here/load_library.py" "$(find "$work/prefix" -name libtallycast.so.0)" examples/cluster.toml
    ;;
  fetch_content)
    # The library alone, as a project by itself. Its sources are those that are built below.
    CXX=g++ cmake -S "$here/../.." -B alone -G Ninja -DTALLYCAST_PROGRAM=OFF
    cmake -S "$here/embedded" -B out -G Ninja
    nice -n 19 cmake --build out --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-2}"
    "$here/run_examples.sh" out/examples
    ;;
  *) exit 2 ;;
esac
