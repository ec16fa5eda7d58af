# Writes the bytes of program.o as a C++ array.
file(READ program.o digits HEX)
string(LENGTH ${digits} length)
math(EXPR size "${length} / 2")
string(REGEX REPLACE "(..)" "0x\\1," bytes ${digits})
file(WRITE kernel_object.hpp "#pragma once\n#include <array>\nnamespace tallycast::ingest::kernel {\n"
           "alignas(8) inline constexpr std::array<unsigned char, ${size}> kObject{${bytes}};\n}\n")
