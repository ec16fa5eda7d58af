// How a node answers another with a text that the caller decodes itself.
#pragma once

namespace tallycast::detector {

/// The client does not parse an answer of this content type, and puts all of it into this field of the body.
inline constexpr const char* kUnparsedType = "application/octet-stream";
inline constexpr const char* kUnparsedField = "unparsed";
/// Such an answer may also come to a caller that has only a token.
inline constexpr const char* kPcapType = "application/vnd.tcpdump.pcap";

}  // namespace tallycast::detector
