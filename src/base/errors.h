#ifndef TWINLEAF_BASE_ERRORS_H_
#define TWINLEAF_BASE_ERRORS_H_

#include "base/status.h"

// Every error code of the server, in the order of the numbers. Those below 60000 are MySQL's.
namespace twinleaf::errors {

inline constexpr ErrorCode kDatabaseExists{1007, "HY000"};
inline constexpr ErrorCode kDroppedDatabaseMissing{1008, "HY000"};
inline constexpr ErrorCode kBackupNotFound{1017, "HY000"};
inline constexpr ErrorCode kConcurrentChange{1020, "HY000"};
inline constexpr ErrorCode kDiskFull{1021, "HY000"};
inline constexpr ErrorCode kIo{1030, "HY000"};
inline constexpr ErrorCode kReplicatedRowMissing{1032, "HY000"};
inline constexpr ErrorCode kTooManyConnections{1040, "08004"};
inline constexpr ErrorCode kOutOfMemory{1041, "HY000"};
inline constexpr ErrorCode kBadHandshake{1043, "08S01"};
inline constexpr ErrorCode kDatabaseAccessDenied{1044, "42000"};
inline constexpr ErrorCode kAccessDenied{1045, "28000"};
inline constexpr ErrorCode kNoDatabaseSelected{1046, "3D000"};
inline constexpr ErrorCode kUnknownCommand{1047, "08S01"};
inline constexpr ErrorCode kNullNotAllowed{1048, "23000"};
inline constexpr ErrorCode kUnknownDatabase{1049, "42000"};
inline constexpr ErrorCode kTableExists{1050, "42S01"};
inline constexpr ErrorCode kBadTable{1051, "42S02"};
inline constexpr ErrorCode kAmbiguousColumn{1052, "23000"};
inline constexpr ErrorCode kServerShutdown{1053, "08S01"};
inline constexpr ErrorCode kUnknownColumn{1054, "42S22"};
inline constexpr ErrorCode kColumnNotGrouped{1055, "42000"};
inline constexpr ErrorCode kInvalidGroupKey{1056, "42000"};
inline constexpr ErrorCode kIdentifierTooLong{1059, "42000"};
inline constexpr ErrorCode kDuplicateColumnName{1060, "42S21"};
inline constexpr ErrorCode kDuplicateIndex{1061, "42000"};
inline constexpr ErrorCode kDuplicateEntry{1062, "23000"};
inline constexpr ErrorCode kInvalidColumnSpecifier{1063, "42000"};
inline constexpr ErrorCode kSyntax{1064, "42000"};
inline constexpr ErrorCode kEmptyQuery{1065, "42000"};
inline constexpr ErrorCode kDuplicateAlias{1066, "42000"};
inline constexpr ErrorCode kInvalidDefault{1067, "42000"};
inline constexpr ErrorCode kMultiplePrimaryKeys{1068, "42000"};
inline constexpr ErrorCode kTooManyIndexes{1069, "42000"};
inline constexpr ErrorCode kTooManyKeyParts{1070, "42000"};
inline constexpr ErrorCode kKeyTooLong{1071, "42000"};
inline constexpr ErrorCode kUnknownKeyColumn{1072, "42000"};
inline constexpr ErrorCode kColumnLengthTooBig{1074, "42000"};
inline constexpr ErrorCode kInvalidAutoIncrement{1075, "42000"};
inline constexpr ErrorCode kInvalidFileFormat{1083, "42000"};
inline constexpr ErrorCode kFileExists{1086, "HY000"};
inline constexpr ErrorCode kInvalidPrefix{1089, "HY000"};
inline constexpr ErrorCode kAllColumnsDropped{1090, "42000"};
inline constexpr ErrorCode kNothingToDrop{1091, "42000"};
inline constexpr ErrorCode kTargetTableInSubquery{1093, "HY000"};
inline constexpr ErrorCode kUnknownConnection{1094, "HY000"};
inline constexpr ErrorCode kKillDenied{1095, "HY000"};
inline constexpr ErrorCode kNoTablesUsed{1096, "HY000"};
inline constexpr ErrorCode kTooManySetMembers{1097, "HY000"};
inline constexpr ErrorCode kTableNotLockedForWrite{1099, "HY000"};
inline constexpr ErrorCode kTableNotLocked{1100, "HY000"};
inline constexpr ErrorCode kInternal{1105, "HY000"};
inline constexpr ErrorCode kUnknownTargetTable{1109, "42S02"};
inline constexpr ErrorCode kColumnSpecifiedTwice{1110, "42000"};
inline constexpr ErrorCode kInvalidAggregateUse{1111, "HY000"};
inline constexpr ErrorCode kNoColumns{1113, "42000"};
inline constexpr ErrorCode kTemporarySpaceFull{1114, "HY000"};
inline constexpr ErrorCode kUnknownCharacterSet{1115, "42000"};
inline constexpr ErrorCode kTooManyTables{1116, "HY000"};
inline constexpr ErrorCode kTooManyColumns{1117, "HY000"};
inline constexpr ErrorCode kValueCountMismatch{1136, "21S01"};
inline constexpr ErrorCode kInvalidUseOfNull{1138, "22004"};
inline constexpr ErrorCode kColumnNotAggregated{1140, "42000"};
inline constexpr ErrorCode kNoSuchGrant{1141, "42000"};
inline constexpr ErrorCode kTableAccessDenied{1142, "42000"};
inline constexpr ErrorCode kUnknownTable{1146, "42S02"};
inline constexpr ErrorCode kConnectionAborted{1152, "08S01"};
inline constexpr ErrorCode kPacketTooLarge{1153, "08S01"};
inline constexpr ErrorCode kPacketsOutOfOrder{1156, "08S01"};
inline constexpr ErrorCode kNetwork{1158, "08S01"};
inline constexpr ErrorCode kLoginTimeout{1159, "08S01"};
inline constexpr ErrorCode kTextKeyWithoutLength{1170, "42000"};
inline constexpr ErrorCode kNullablePrimaryKey{1171, "42000"};
inline constexpr ErrorCode kTooManyRows{1172, "42000"};
inline constexpr ErrorCode kUnrestrictedWrite{1175, "HY000"};
inline constexpr ErrorCode kUnknownIndex{1176, "42000"};
// A commit was in flight and no primary reported its result in time.
inline constexpr ErrorCode kOutcomeUnknown{1180, "40003"};
inline constexpr ErrorCode kLockedTablesOrActiveTransaction{1192, "HY000"};
inline constexpr ErrorCode kUnknownVariable{1193, "HY000"};
inline constexpr ErrorCode kTransactionTooLarge{1197, "HY000"};
inline constexpr ErrorCode kNoReplicationSource{1200, "HY000"};
inline constexpr ErrorCode kLockWaitTimeout{1205, "HY000"};
inline constexpr ErrorCode kInvalidArgument{1210, "HY000"};
// Failover, unavailable partition, overload or deadlock. Nothing of the transaction was applied.
inline constexpr ErrorCode kRetryable{1213, "40001"};
inline constexpr ErrorCode kIncorrectUsage{1221, "HY000"};
inline constexpr ErrorCode kColumnCountMismatch{1222, "21000"};
inline constexpr ErrorCode kConflictingReadLock{1223, "HY000"};
inline constexpr ErrorCode kUserLimitReached{1226, "42000"};
inline constexpr ErrorCode kPrivilegeRequired{1227, "42000"};
inline constexpr ErrorCode kSessionVariable{1228, "HY000"};
inline constexpr ErrorCode kGlobalVariable{1229, "HY000"};
inline constexpr ErrorCode kWrongVariableValue{1231, "42000"};
inline constexpr ErrorCode kWrongVariableType{1232, "42000"};
inline constexpr ErrorCode kUnsupported{1235, "42000"};
inline constexpr ErrorCode kBinaryLogUnreadable{1236, "HY000"};
inline constexpr ErrorCode kReadOnlyVariable{1238, "HY000"};
inline constexpr ErrorCode kReferenceMismatch{1239, "42000"};
inline constexpr ErrorCode kOperandColumnCount{1241, "21000"};
inline constexpr ErrorCode kSubqueryHasSeveralRows{1242, "21000"};
inline constexpr ErrorCode kUnknownStatement{1243, "HY000"};
inline constexpr ErrorCode kDerivedTableWithoutAlias{1248, "42000"};
inline constexpr ErrorCode kCollationMismatch{1253, "42000"};
inline constexpr ErrorCode kGroupConcatTruncated{1260, "HY000"};
inline constexpr ErrorCode kTooFewFields{1261, "01000"};
inline constexpr ErrorCode kTooManyFields{1262, "01000"};
inline constexpr ErrorCode kOutOfRange{1264, "22003"};
inline constexpr ErrorCode kDataTruncated{1265, "01000"};
inline constexpr ErrorCode kIllegalCollationMix{1267, "HY000"};
inline constexpr ErrorCode kIllegalCollationTriple{1270, "HY000"};
inline constexpr ErrorCode kIllegalCollationList{1271, "HY000"};
inline constexpr ErrorCode kUnknownCollation{1273, "HY000"};
inline constexpr ErrorCode kInvalidIndexName{1280, "42000"};
inline constexpr ErrorCode kTableNotUpdatable{1288, "HY000"};
// A change of the cluster map needs a master and there is none. Nothing changed.
inline constexpr ErrorCode kNoMaster{1290, "HY000"};
inline constexpr ErrorCode kDuplicateMember{1291, "HY000"};
inline constexpr ErrorCode kIncorrectValue{1292, "22007"};
inline constexpr ErrorCode kInvalidOnUpdate{1294, "HY000"};
inline constexpr ErrorCode kUnsupportedInPrepare{1295, "HY000"};
inline constexpr ErrorCode kUnknownTimeZone{1298, "HY000"};
inline constexpr ErrorCode kSkippedTimestamp{1299, "HY000"};
inline constexpr ErrorCode kInvalidCharacterString{1300, "HY000"};
inline constexpr ErrorCode kResultTooLarge{1301, "HY000"};
inline constexpr ErrorCode kUnknownSavepoint{1305, "42000"};
inline constexpr ErrorCode kUnknownFunction{1305, "42000"};
inline constexpr ErrorCode kInterrupted{1317, "70100"};
inline constexpr ErrorCode kNoData{1329, "02000"};
inline constexpr ErrorCode kWrongObject{1347, "HY000"};
inline constexpr ErrorCode kColumnListMismatch{1353, "HY000"};
inline constexpr ErrorCode kInvalidView{1356, "HY000"};
inline constexpr ErrorCode kNoDefaultValue{1364, "HY000"};
inline constexpr ErrorCode kDivisionByZero{1365, "22012"};
inline constexpr ErrorCode kIncorrectColumnValue{1366, "HY000"};
inline constexpr ErrorCode kIllegalValue{1367, "22007"};
inline constexpr ErrorCode kNoBinaryLog{1381, "HY000"};
inline constexpr ErrorCode kTooManyPlaceholders{1390, "HY000"};
inline constexpr ErrorCode kAccountOperationFailed{1396, "HY000"};
inline constexpr ErrorCode kDataTooLong{1406, "22001"};
inline constexpr ErrorCode kIncorrectFunctionValue{1411, "HY000"};
inline constexpr ErrorCode kTableDefinitionChanged{1412, "HY000"};
inline constexpr ErrorCode kNoOpenCursor{1421, "HY000"};
inline constexpr ErrorCode kScaleTooBig{1425, "42000"};
inline constexpr ErrorCode kPrecisionTooBig{1426, "42000"};
inline constexpr ErrorCode kScaleAbovePrecision{1427, "42000"};
inline constexpr ErrorCode kNestingTooDeep{1436, "HY000"};
inline constexpr ErrorCode kDisplayWidthTooBig{1439, "42000"};
inline constexpr ErrorCode kDateTimeOverflow{1441, "22008"};
inline constexpr ErrorCode kUnknownDefiner{1449, "HY000"};
inline constexpr ErrorCode kRowIsReferenced{1451, "23000"};
inline constexpr ErrorCode kNoReferencedRow{1452, "23000"};
inline constexpr ErrorCode kTooManyStatements{1461, "42000"};
inline constexpr ErrorCode kRecursiveView{1462, "HY000"};
inline constexpr ErrorCode kSequenceExhausted{1467, "HY000"};
inline constexpr ErrorCode kNameTooLong{1470, "HY000"};
inline constexpr ErrorCode kIncorrectLiteral{1525, "HY000"};
inline constexpr ErrorCode kIndexNeededByForeignKey{1553, "HY000"};
inline constexpr ErrorCode kTransactionInProgress{1568, "25001"};
inline constexpr ErrorCode kArgumentCount{1582, "42000"};
inline constexpr ErrorCode kIncorrectParameters{1583, "42000"};
inline constexpr ErrorCode kUnsafeForBinaryLog{1674, "HY000"};
inline constexpr ErrorCode kResultOutOfRange{1690, "22003"};
inline constexpr ErrorCode kTruncatedParent{1701, "42000"};
inline constexpr ErrorCode kMalformedGtidSet{1772, "HY000"};
inline constexpr ErrorCode kReadOnlyTransaction{1792, "25006"};
inline constexpr ErrorCode kMissingParent{1824, "HY000"};
inline constexpr ErrorCode kDuplicateForeignKey{1826, "HY000"};
inline constexpr ErrorCode kColumnNeededByForeignKey{1828, "HY000"};
inline constexpr ErrorCode kColumnNeededByChild{1829, "HY000"};
inline constexpr ErrorCode kSetNullOnRequiredColumn{1830, "HY000"};
inline constexpr ErrorCode kChangedReferencingColumn{1832, "HY000"};
inline constexpr ErrorCode kChangedReferencedColumn{1833, "HY000"};
inline constexpr ErrorCode kMalformedPacket{1835, "HY000"};
inline constexpr ErrorCode kCorruption{1877, "HY000"};
inline constexpr ErrorCode kTlsError{2026, "HY000"};
inline constexpr ErrorCode kCascadeTooDeep{3008, "HY000"};
inline constexpr ErrorCode kInvalidLogarithm{3020, "2201E"};
inline constexpr ErrorCode kStatementTimeout{3024, "HY000"};
inline constexpr ErrorCode kAggregateInOrder{3029, "HY000"};
inline constexpr ErrorCode kInvalidLockName{3057, "42000"};
inline constexpr ErrorCode kIncorrectArgumentType{3064, "HY000"};
inline constexpr ErrorCode kOrderNotInDistinct{3065, "HY000"};
inline constexpr ErrorCode kUnknownChannel{3074, "HY000"};
inline constexpr ErrorCode kChannelIsRunning{3081, "HY000"};
inline constexpr ErrorCode kAccountLocked{3118, "HY000"};
inline constexpr ErrorCode kInvalidJsonColumnValue{3140, "22032"};
inline constexpr ErrorCode kInvalidJsonArgument{3141, "22032"};
inline constexpr ErrorCode kInvalidJsonPath{3143, "42000"};
inline constexpr ErrorCode kInvalidJsonCharacterSet{3144, "22032"};
inline constexpr ErrorCode kInvalidJsonType{3146, "22032"};
inline constexpr ErrorCode kJsonPathWildcard{3149, "42000"};
inline constexpr ErrorCode kJsonKey{3152, "42000"};
inline constexpr ErrorCode kJsonRootPath{3153, "42000"};
inline constexpr ErrorCode kJsonOneOrAll{3154, "42000"};
inline constexpr ErrorCode kInvalidJsonCast{3156, "22018"};
inline constexpr ErrorCode kJsonTooDeep{3157, "22032"};
inline constexpr ErrorCode kJsonNullKey{3158, "22032"};
inline constexpr ErrorCode kTlsRequired{3159, "HY000"};
inline constexpr ErrorCode kJsonPathNotCell{3165, "42000"};
inline constexpr ErrorCode kStatementTooLarge{3170, "HY000"};
inline constexpr ErrorCode kUnequalOperandSizes{3513, "HY000"};
inline constexpr ErrorCode kUnknownLockTable{3568, "HY000"};
inline constexpr ErrorCode kLockNotAvailable{3572, "HY000"};
inline constexpr ErrorCode kRecursionWithoutUnion{3573, "HY000"};
inline constexpr ErrorCode kRecursionWithoutAnchor{3574, "HY000"};
inline constexpr ErrorCode kAggregateInRecursion{3575, "HY000"};
inline constexpr ErrorCode kInvalidRecursiveReference{3577, "HY000"};
inline constexpr ErrorCode kUnknownWindow{3579, "HY000"};
inline constexpr ErrorCode kInvalidWindowInheritance{3581, "HY000"};
inline constexpr ErrorCode kInvalidFrame{3586, "HY000"};
inline constexpr ErrorCode kInvalidRangeFrame{3587, "HY000"};
inline constexpr ErrorCode kInvalidWindowUse{3593, "HY000"};
inline constexpr ErrorCode kInvalidGroupingArgument{3602, "HY000"};
inline constexpr ErrorCode kRecursionTooDeep{3636, "HY000"};
inline constexpr ErrorCode kMatchTimeout{3699, "HY000"};
inline constexpr ErrorCode kDroppedParent{3730, "HY000"};
inline constexpr ErrorCode kMissingParentColumn{3734, "HY000"};
inline constexpr ErrorCode kColumnNeededByDefault{3766, "HY000"};
inline constexpr ErrorCode kDefaultReadsLaterColumn{3767, "HY000"};
inline constexpr ErrorCode kDefaultReadsAutoIncrement{3768, "HY000"};
inline constexpr ErrorCode kIncompatibleReference{3780, "HY000"};
inline constexpr ErrorCode kDisallowedCheckFunction{3814, "HY000"};
inline constexpr ErrorCode kCheckViolated{3819, "HY000"};
inline constexpr ErrorCode kUnknownCheck{3821, "HY000"};
inline constexpr ErrorCode kDuplicateCheck{3822, "HY000"};
inline constexpr ErrorCode kCheckOnReferencingColumn{3823, "HY000"};
inline constexpr ErrorCode kImpossibleConversion{3854, "HY000"};
inline constexpr ErrorCode kEmptySecondaryPassword{3878, "HY000"};
inline constexpr ErrorCode kTlsReloadFailed{3888, "HY000"};
inline constexpr ErrorCode kEmptyPrimaryPassword{3895, "HY000"};
inline constexpr ErrorCode kUnknownConstraint{3940, "HY000"};
inline constexpr ErrorCode kLocalFilesDisabled{3948, "42000"};
inline constexpr ErrorCode kColumnNeededByCheck{3959, "HY000"};
inline constexpr ErrorCode kImpossibleParameterConversion{3988, "HY000"};
inline constexpr ErrorCode kRegexCharacterSetMismatch{3995, "HY000"};
inline constexpr ErrorCode kIdleTimeout{4031, "HY000"};
inline constexpr ErrorCode kMissingParentKey{6125, "HY000"};

// Codes from 60000 stay inside the cluster and never reach a client. access::RetryReason has 60003,
// 60011, 60029, 60082 and the numbers from 60100.

// A read that was restricted to memory needs the disk.
inline constexpr ErrorCode kCacheMiss{60001, "HY000"};
// A program was planned for a table version that a partition has fenced. Plan it again.
inline constexpr ErrorCode kStaleSchema{60002, "HY000"};
// A compare-and-set change of the cluster map found another version.
inline constexpr ErrorCode kVersionConflict{60004, "HY000"};
inline constexpr ErrorCode kFileNotFound{60005, "HY000"};
// The precondition of a mutation failed on a leaf. The message locates the mutation.
inline constexpr ErrorCode kMutationRejected{60010, "HY000"};
// The request was not started: the shard does not serve Reply::partitions[0] at present.
inline constexpr ErrorCode kNotServing{60020, "HY000"};
// The request may or may not have been applied.
inline constexpr ErrorCode kInDoubt{60021, "HY000"};
// Ends a BoundedRun that must be repeated. It never leaves the shard.
inline constexpr ErrorCode kRunDeferred{60022, "HY000"};
// Ends an attempt without a verdict on its task. It never reaches a client.
inline constexpr ErrorCode kLostAttempt{60070, "HY000"};
inline constexpr ErrorCode kDuplicateRunEntry{60080, "HY000"};
// See RowStore::Apply().
inline constexpr ErrorCode kIngestionPending{60081, "HY000"};
// The disk has no room for the new copy of a PartitionLoader. The store is unchanged.
inline constexpr ErrorCode kNoSpaceForCopy{60083, "HY000"};

}  // namespace twinleaf::errors

#endif  // TWINLEAF_BASE_ERRORS_H_
