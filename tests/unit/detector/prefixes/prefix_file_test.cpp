#include "detector/prefixes/prefix_file.hpp"

#include <zlib.h>

#include "unit/detector/inputs/fixtures.hpp"

namespace tallycast::detector {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kClean = "10.0.0.0/8\n192.0.2.1/32\n2001:db8::/32\n";

std::string many_lines(unsigned count, std::string_view end) {
  std::string text;
  for (unsigned i = 0; i < count; ++i) {
    text += Address::ipv4(i * 2'654'435'761U).to_string() + std::string(end);
  }
  return text;
}

TEST(Prefix, PrintsInCanonicalForm) {
  EXPECT_EQ(Prefix::parse("2001:0DB8:0::/48").to_string(), "2001:db8::/48");
  EXPECT_EQ(Prefix::parse("192.0.2.1").to_string(), "192.0.2.1/32");
  EXPECT_EQ(Prefix::parse("::1").to_string(), "::1/128");
  EXPECT_EQ(Prefix::parse("0.0.0.0/0"), Prefix());
}

TEST(Prefix, ContainsOnlyLongerPrefixesOfItsFamily) {
  const Prefix outer = Prefix::parse("32.0.0.0/8");
  EXPECT_TRUE(outer.contains(outer));
  EXPECT_TRUE(outer.contains(Prefix::parse("32.255.255.255")));
  EXPECT_FALSE(outer.contains(Prefix::parse("32.0.0.0/7")));
  EXPECT_FALSE(outer.contains(Prefix::parse("33.0.0.0/8")));
  EXPECT_FALSE(outer.contains(Prefix::parse("2001::/16")));
}

TEST(Prefix, HashIsFixedAcrossReleases) { EXPECT_EQ(Prefix::parse("192.0.2.0/24").hash(), 8132233019758861239U); }

TEST(PrefixFile, ReadsListsAsPeopleKeepThem) {
  for (const std::string_view text : {
           "\xEF\xBB\xBF"
           "10.0.0.0/8\r\n192.0.2.1/32\r\n2001:db8::/32\r\n",
           "sep=;\n\"IPv4/IPv6 Prefix\";Customer # all\n10.0.0.0/8;a\n192.0.2.1;b\n2001:db8::/32;c\n",
           "10.0.0.0/8\r192.0.2.1/32\r2001:db8::/32",
           "# ours\n\n  2001:DB8::/32\t\n; old\n! older\n// oldest\n192.0.2.1 // host\n10.0.0.0/8#core\n10.0.0.0/8",
           "10.0.0.0/8 192.0.2.254 AS64500\n192.0.2.1,web server,64501\n,,\n\"2001:db8::/32\";\"lab\"\n",
           "10.0.0.0/8\xC2\xA0\n\xEF\xBB\xBF"
           "192.0.2.1|64500\n2001:db8::/32 ; SBL1\n",
       }) {
    EXPECT_EQ(list_of(text), list_of(kClean)) << text;
  }
}

TEST(PrefixFile, ReadsASpreadsheetAsItIsMeant) {
  for (const std::string_view text : {
           "prefix,note\n10.0.0.0/8,\"moved from\n172.16.0.0/12 in May\"\n192.0.2.1,\n2001:db8::/32,19\" rack\n",
           // NOLINTNEXTLINE(bugprone-suspicious-missing-comma)
           "10.0.0.0/8;rack #3;\"says \"\"old\"\"\r\n\r\n172.16.0.0/12\"\r\n192.0.2.1\r\n2001:db8::/32 "
           "\"a\r11.0.0.0/8\"",
           "# it's a \"list\n10.0.0.0/8 # the \"core\n; a \"note\n192.0.2.1\n2001:db8::/32\n",
           "customer,prefix\nAcme Net,10.0.0.0/8\n\"Smith, Jones\",192.0.2.1\n,\"2001:db8::/32\"\n,,\n",
           "\xEF\xBB\xBF\"Customer, or site\";Description;IP "
           "Network\n\"a\n11.0.0.0/8\";;10.0.0.0/8\n;;192.0.2.1\nc;d;2001:db8::/32",
           "Our networks\n\nrouter ip\tPrefix\tparent\n1.1.1.1\t10.0.0.0/8\t0.0.0.0/0\n\t192.0.2.1\n# "
           "a\nx\t2001:db8::/32",
           "Gateway IP,Customer,Subnet\n10.0.0.1,a,10.0.0.0/8\n192.0.2.254,b,192.0.2.1\n::1,c,2001:db8::/32",
           "Customer,Prefix IPv4,Prefix IPv6\na,10.0.0.0/8,\nb,192.0.2.1,2001:db8::/32",
           "IPv4;IPv6;Customer\n;2001:db8::/32;a\n10.0.0.0/8;;b\n192.0.2.1;;c",
           "v4 subnet;v6 subnet\n10.0.0.0/8;\n192.0.2.1;\n;2001:db8::/32",
           "old net,prefix,prefix\n11.0.0.0/8,10.0.0.0/8,2001:db8::/32\n,192.0.2.1",
           "id,Network,Description,Prefix length\n1,10.0.0.0/8,a,8\n2,192.0.2.1,b,32\n3,2001:db8::/32,c,32",
           "Subnet,Next hop address\n10.0.0.0/8,1.1.1.1\n192.0.2.1/32,1.1.1.1\n2001:db8::/32,::1",
           "Name,Prefix\n# old,11.0.0.0/8\na,10.0.0.0/8\n#----\nb,192.0.2.1\nc,2001:db8::/32",
           "Prefix,Name\n#11.0.0.0/8,old\n10.0.0.0/8,a\n#12.0.0.0/8,old\n192.0.2.1,b\n2001:db8::/32,c",
           "Our customers,,\nMay 2024\n\nname,prefix\na,10.0.0.0/8\nb,192.0.2.1\nc,2001:db8::/32",
           "asn prefix\n64500 10.0.0.0/8\n64501 192.0.2.1\n64502 2001:db8::/32",
       }) {
    EXPECT_EQ(list_of(text), list_of(kClean)) << text;
  }
}

TEST(PrefixFile, KeepsANoteWholeAcrossBlocks) {
  std::string text = "prefix,note\n";
  for (int i = 0; i < 40'000; ++i) {
    text += "10.0.0.0/8,\"\"\"a\"\"\n11.0.0.0/8\"\n";
  }
  EXPECT_EQ(list_of(text), list_of("10.0.0.0/8"));
  EXPECT_THAT([&] { list_of(text + "oops"); }, refuses("list:80002: "));
}

TEST(PrefixFile, RefusesABadLineWithItsPlaceAndCause) {
  const std::vector<std::pair<std::string_view, std::string>> cases{
      {"10.0.0.0/8\r\n\r\n10.0.0.256\r\n", "list:3: \"10.0.0.256\" is not a prefix: an IPv4 address is"},
      {"010.0.0.0/8", "no leading zeros"},
      {"10.0.0.1/8", "did you mean 10.0.0.0/8?"},
      {"10.0.0.0/33", "from 0 to 32"},
      {"10.0.0.0/", "from 0 to 32"},
      {"::/129", "from 0 to 128"},
      {"2001:::1", "not a valid IPv6 address"},
      {"10.0.0.0/8\nprefix,owner", "list:2: \"prefix\" is not a prefix: expected something like"},
      {"prefix,owner", "list holds no prefix"},
      {"default\n10.0.0.0/8", "list:2: \"default\" above this line is not a prefix"},
      {"Our customers\n10.0.0.0/8", "if it is a title, put # before it"},
      {"any", "list is not a prefix or a heading"},
      {"ip route 10.0.0.0/8\n11.0.0.0/8", "must be the first word"},
      {"10.0.0.0/8,\"a\n11.0.0.0/8\n", "list:1: a quotation mark opens here"},
      {"10.0.0.0/8,\"a\n11.0.0.0/8,\"b\"\n", "list:1: a quotation mark opens here"},
      {"Acme,10.0.0.0/8", "a column with the heading"},
      {"Netco,10.0.0.1/8\n11.0.0.0/8", "list:1: "},
      {"name,prefix\na,10.0.0.0/8\nb,\n", "list:3: column 2 holds the prefixes"},
      {"name,old net,new net\na,10.0.0.0/8,11.0.0.0/8", "more than one column"},
      {"name,address,length\na,10.0.0.0,8", "length, mask or range"},
      {"Network,Description,Prefix length\n10.0.0.0,a,8", "length, mask or range"},
      {"Network,Description,Prefix length\n10.0.0.1,a,8.0", "length, mask or range"},
      {"Length,Customer,Network\n8,a,10.0.0.0", "length, mask or range"},
      {"Network,Customer,CIDR\n10.0.0.0,a,/8", "list:2: "},
      {"Prefix,Customer,Netmask\n10.0.0.0,a,255.0.0.0", "length, mask or range"},
      {"Netz;Kunde;Laenge\n10.0.0.0;a;8", "length, mask or range"},
      {"Network,Customer,Size\n10.0.0.0,a,256", "length, mask or range"},
      {"10.0.0.0,a,8", "length, mask or range"},
      {"10.0.0.0 a 255.0.0.0", "length, mask or range"},
      {"10.0.0.0 to 10.0.0.9", "length, mask or range"},
      {"Start IP,Customer,End IP\n10.0.0.0,a,10.0.0.9", "more than one column"},
      {"Host IP,Customer,Subnet\n10.0.0.1,a,10.0.0.0/8", R"("host ip" and "subnet")"},
      {"Host IP,Customer,Subnet\n10.0.0.1,a,\n11.0.0.1,b,11.0.0.0/8", "list:3: there is a second prefix"},
      {"Gateway IP,Customer,Allocation\n10.0.0.1,a,10.0.0.0/8", "second prefix"},
      {"Customer,Prefix,IPv6\na,10.0.0.0/8,\nb,11.0.0.0/8,2001:db8::/32", "list:3: there is a second prefix"},
      {"Prefix,Customer,Backup prefix\n10.0.0.0/8,a,11.0.0.0/8", "second prefix"},
      {"Prefix list\n10.0.0.0/8 11.0.0.0/8", "second prefix"},
      {"10.0.0.0/8,a,2001:db8::/32", "second prefix"},
      {"10.0.0.0/8 and 11.0.0.0/8", "second prefix"},
      {"name,prefix\na,10.0.0.256/32", "list:2: \"10.0.0.256/32\" is not a prefix"},
      {"10.0.0.0/8, 11.0.0.0/8", "second prefix"},
      {"10.0.0.0 255.0.0.0", "length, mask or range"},
      {"10.0.0.0 /8", "length, mask or range"},
      {"10.0.0.0\t8\t64500", "length, mask or range"},
      {"10.0.0.1 - 10.0.0.9", "length, mask or range"},
      {"10.0.0.1\0x"sv, "10.0.0.1\\x00x"},
      {"\xFF\xFE"
       "1\0"sv,
       "UTF-16"},
      {"Network,Customer,Broadcast\n10.0.0.0,a,10.0.0.255", R"(list:2: "10.0.0.0" with "10.0.0.255" looks like)"},
      {"Gateway,Customer,Prefix\n10.0.0.1,a,10.0.0.0", "length, mask or range"},
      {"Prefix,Customer,Wildcard\n10.0.0.0,a,0.0.0.255", "length, mask or range"},
      {"Prefix,Customer,Last\n2001:db8::,a,2001:db8::ffff", "length, mask or range"},
      {"Subnet,Customer,Class\n10.0.0.0,a,C", "a network without its length"},
      {"Ticket,Prefix\n7,10.0.0.0/8\n#4471,11.0.0.0/8", "list:3: \"#4471,11.0.0.0/8\" may be a row or a comment"},
      {"Ticket;Prefix\n\"#4471\";11.0.0.0/8\n7;10.0.0.0/8", "may be a row or a comment"},
      {"ticket prefix\n#4471 11.0.0.0/8\n7 10.0.0.0/8", "may be a row or a comment"},
      {"Name,Prefix\na,10.0.0.0/8\n!important,11.0.0.0/8", "may be a row or a comment"},
      {"Prefix,Name\n10.0.0.0/8,a\n#N/A,b", "a spreadsheet's error"},
      {"# nothing\n", "list holds no prefix"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { list_of(bad.first); }, refuses(bad.second));
  }
}

TEST(PrefixFile, CountsLinesAcrossBlocks) {
  const Scratch scratch;
  // Whatever the block size, one of these shifts puts a block's end between a CR and its LF.
  for (std::size_t shift = 0; shift < 17; ++shift) {
    const auto file = scratch.write("list", std::string(shift, ' ') + many_lines(20'000, "\r\n") + "oops");
    EXPECT_THAT([&] { read_prefix_file(file); }, refuses("list:20001: "));
  }
}

TEST(PrefixFile, ReadsGzipAndRefusesItCutShort) {
  const Scratch scratch;
  const std::string text = many_lines(50'000, "\n");
  const auto file = scratch.path("list.gz");
  gzFile out = gzopen(file.c_str(), "wb");
  gzputs(out, text.c_str());
  ASSERT_EQ(gzclose(out), Z_OK);
  EXPECT_EQ(read_prefix_file(file), list_of(text));

  std::filesystem::resize_file(file, std::filesystem::file_size(file) / 2);
  EXPECT_THAT([&] { read_prefix_file(file); }, refuses("list.gz: unexpected end of file"));
}

TEST(PrefixFile, RefusesAListThatWouldLoseAPrefixInsideQuotationMarks) {
  for (const char* text : {"Customer,Prefix\r\nAcme,\"192.0.2.0/24,\n198.51.100.0/24\"\r\n",
                           "Customer,Prefix\nAcme,\"192.0.2.0/24, 198.51.100.0\"\n",
                           "192.0.2.0/24\t# \"Acme, moved\n198.51.100.0/24\n203.0.113.0/24\t# rack of 19\"\n",
                           "192.0.2.0/24  \"\n198.51.100.0/24  \"\n"}) {
    EXPECT_THAT([&] { list_of(text); }, refuses("198.51.100.0")) << text;
  }
}

TEST(PrefixFile, RefusesACountOrAHexadecimalMaskAfterAnAddress) {
  EXPECT_THAT([] { list_of("192.0.2.0 256"); }, refuses("ADDRESS/LENGTH"));
  EXPECT_THAT([] { list_of("192.0.2.0 0xffffff00"); }, refuses("ADDRESS/LENGTH"));
}

TEST(PrefixFile, RefusesWhatIsNotAList) {
  const Scratch scratch;
  EXPECT_THAT([&] { read_prefix_file(scratch.path("absent")); }, refuses("absent: No such file"));
  EXPECT_THAT([&] { read_prefix_file(scratch.path("")); }, refuses("Is a directory"));
  EXPECT_THAT([&] { read_prefix_file(scratch.write("long", std::string(1U << 20U, '1'))); }, refuses("64 KiB"));
}

TEST(PrefixFile, ReadsBackWhatItWrote) {
  const Scratch scratch;
  const PrefixList list = list_of(many_lines(1000, "\n") + "::/0\n::ffff:192.0.2.0/120\n0.0.0.0/0");
  write_prefix_file(scratch.path("list"), list);
  EXPECT_EQ(read_prefix_file(scratch.path("list")), list);
  write_packed_prefixes(scratch.path("packed"), list);
  EXPECT_EQ(read_prefix_file(scratch.path("packed")), list);
}

TEST(PrefixFile, RefusesAPackedListWithAnyByteWrongOrMissing) {
  const Scratch scratch;
  const std::string packed = list_of(kClean).pack();
  for (std::size_t at = PrefixList::kPackedMagic.size(); at < packed.size(); ++at) {
    std::string damaged = packed;
    ++damaged[at];
    EXPECT_THAT([&] { read_prefix_file(scratch.write("packed", damaged)); },
                refuses("packed: the packed prefix list is"));
    EXPECT_THAT([&] { read_prefix_file(scratch.write("packed", packed.substr(0, at))); }, refuses("cut short"));
  }
}

}  // namespace
}  // namespace tallycast::detector
