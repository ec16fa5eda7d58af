# Writes the bytes of program.o as the source for object.hpp.
file(READ program.o digits HEX)
string(REGEX REPLACE "(..)" "0x\\1," bytes ${digits})
file(WRITE object.cpp "#include \"detector/kernel/object.hpp\"\n"
           "std::span<const unsigned char> tallycast::detector::kernel::object() {\n"
           "  alignas(8) static const unsigned char bytes[]{${bytes}};\n  return bytes;\n}\n")
