#ifndef TWINLEAF_MYSQL_CONSTANTS_H_
#define TWINLEAF_MYSQL_CONSTANTS_H_

#include <cstdint>

#include "base/status.h"

// The numbers of the MySQL client/server protocol.
namespace twinleaf::mysql {

namespace capability {
inline constexpr uint32_t kLongPassword = 1U << 0;
inline constexpr uint32_t kFoundRows = 1U << 1;
inline constexpr uint32_t kLongFlag = 1U << 2;
inline constexpr uint32_t kConnectWithDatabase = 1U << 3;
inline constexpr uint32_t kLocalFiles = 1U << 7;
inline constexpr uint32_t kIgnoreSpace = 1U << 8;
inline constexpr uint32_t kProtocol41 = 1U << 9;
inline constexpr uint32_t kInteractive = 1U << 10;
inline constexpr uint32_t kTls = 1U << 11;
inline constexpr uint32_t kTransactions = 1U << 13;
inline constexpr uint32_t kSecureConnection = 1U << 15;
inline constexpr uint32_t kMultiStatements = 1U << 16;
inline constexpr uint32_t kMultiResults = 1U << 17;
inline constexpr uint32_t kPreparedMultiResults = 1U << 18;
inline constexpr uint32_t kPluginAuthentication = 1U << 19;
inline constexpr uint32_t kConnectAttributes = 1U << 20;
inline constexpr uint32_t kLengthEncodedAuthentication = 1U << 21;
inline constexpr uint32_t kSessionTrack = 1U << 23;
inline constexpr uint32_t kDeprecateEof = 1U << 24;
inline constexpr uint32_t kQueryAttributes = 1U << 27;

// What the server offers. It adds kTls when it has a certificate.
inline constexpr uint32_t kSupported =
    kLongPassword | kFoundRows | kLongFlag | kConnectWithDatabase | kLocalFiles | kIgnoreSpace |
    kProtocol41 | kInteractive | kTransactions | kSecureConnection | kMultiStatements |
    kMultiResults | kPreparedMultiResults | kPluginAuthentication | kConnectAttributes |
    kLengthEncodedAuthentication | kSessionTrack | kDeprecateEof | kQueryAttributes;
}  // namespace capability

namespace server_status {
inline constexpr uint16_t kInTransaction = 0x0001;
inline constexpr uint16_t kAutocommit = 0x0002;
inline constexpr uint16_t kMoreResults = 0x0008;
inline constexpr uint16_t kCursorExists = 0x0040;
inline constexpr uint16_t kLastRowSent = 0x0080;
inline constexpr uint16_t kNoBackslashEscapes = 0x0200;
inline constexpr uint16_t kOutputParameters = 0x1000;
inline constexpr uint16_t kInReadOnlyTransaction = 0x2000;
inline constexpr uint16_t kSessionStateChanged = 0x4000;
}  // namespace server_status

namespace column_flag {
inline constexpr uint16_t kNotNull = 0x0001;
inline constexpr uint16_t kPrimaryKey = 0x0002;
inline constexpr uint16_t kBlob = 0x0010;
inline constexpr uint16_t kUnsigned = 0x0020;
inline constexpr uint16_t kBinary = 0x0080;
inline constexpr uint16_t kEnum = 0x0100;
inline constexpr uint16_t kAutoIncrement = 0x0200;
inline constexpr uint16_t kSet = 0x0800;
}  // namespace column_flag

enum class Command : uint8_t {
  kQuit = 0x01,
  kInitDatabase = 0x02,
  kQuery = 0x03,
  kFieldList = 0x04,
  kStatistics = 0x09,
  kProcessKill = 0x0c,
  kPing = 0x0e,
  kChangeUser = 0x11,
  kDumpBinaryLog = 0x12,
  kRegisterReplica = 0x15,
  kPrepareStatement = 0x16,
  kExecuteStatement = 0x17,
  kSendLongData = 0x18,
  kCloseStatement = 0x19,
  kResetStatement = 0x1a,
  kSetOption = 0x1b,
  kFetchRows = 0x1c,
  kDumpBinaryLogByGtids = 0x1e,
  kResetConnection = 0x1f,
};

enum class FieldType : uint8_t {
  kDecimal = 0,
  kTiny = 1,
  kShort = 2,
  kLong = 3,
  kFloat = 4,
  kDouble = 5,
  kNull = 6,
  kTimestamp = 7,
  kLongLong = 8,
  kInt24 = 9,
  kDate = 10,
  kTime = 11,
  kDateTime = 12,
  kYear = 13,
  kVarchar = 15,
  kBit = 16,
  kJson = 245,
  kNewDecimal = 246,
  kEnum = 247,
  kSet = 248,
  kTinyBlob = 249,
  kMediumBlob = 250,
  kLongBlob = 251,
  kBlob = 252,
  kVarString = 253,
  kString = 254,
};

inline constexpr uint16_t kBinaryCollationId = 63;
inline constexpr uint16_t kDefaultCollationId = 255;

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_CONSTANTS_H_
