// The files beside this one hold what the nodes of earlier cluster versions send and store. Their
// lines never change after a release. With TWINLEAF_UPDATE_GOLDEN_FILES=1, the tests add the lines
// of this build.

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/descriptor.pb.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <set>
#include <string>

#include "execution/fragment/fragment.h"
#include "execution/fragment/leaf_program.h"
#include "execution/fragment/program_kinds.h"
#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf {
namespace {

namespace protobuf = google::protobuf;
using Lines = std::set<std::string>;

Lines ReadGoldenLines(std::string_view file_name, const Lines& current_lines) {
  const std::string path = fmt::format("{}/{}", GOLDEN_DIRECTORY, file_name);
  Lines lines;
  std::ifstream input(path);
  for (std::string line; std::getline(input, line);) lines.insert(line);
  if (std::getenv("TWINLEAF_UPDATE_GOLDEN_FILES") != nullptr) {
    lines.insert(current_lines.begin(), current_lines.end());
    std::ofstream output(path);
    for (const std::string& line : lines) output << line << '\n';
  }
  EXPECT_FALSE(lines.empty()) << path;
  return lines;
}

void ListValues(const protobuf::EnumDescriptor& type, Lines& lines) {
  for (int i = 0; i < type.value_count(); ++i) {
    lines.insert(fmt::format("{} = {}", type.value(i)->full_name(), type.value(i)->number()));
  }
}

void ListFields(const protobuf::Descriptor& message, Lines& lines) {
  for (int i = 0; i < message.field_count(); ++i) {
    const protobuf::FieldDescriptor& field = *message.field(i);
    lines.insert(fmt::format("{} = {}: {}{}", field.full_name(), field.number(),
                             field.is_repeated() ? "repeated " : "", field.type_name()));
  }
  for (int i = 0; i < message.nested_type_count(); ++i) ListFields(*message.nested_type(i), lines);
  for (int i = 0; i < message.enum_type_count(); ++i) ListValues(*message.enum_type(i), lines);
}

// A renamed field is compatible, so its line is renamed too.
TEST(GoldenEncodingTest, ProtobufFieldsKeepTheirNumbersAndTypes) {
  std::ifstream input(DESCRIPTOR_PATH, std::ios::binary);
  protobuf::FileDescriptorSet descriptors;
  ASSERT_TRUE(descriptors.ParseFromIstream(&input));
  protobuf::DescriptorPool pool;
  Lines fields;
  for (const protobuf::FileDescriptorProto& descriptor : descriptors.file()) {
    const protobuf::FileDescriptor* file = pool.BuildFile(descriptor);
    ASSERT_NE(file, nullptr) << descriptor.name();
    for (int i = 0; i < file->message_type_count(); ++i) ListFields(*file->message_type(i), fields);
    for (int i = 0; i < file->enum_type_count(); ++i) ListValues(*file->enum_type(i), fields);
  }
  for (const std::string& field : ReadGoldenLines("protobuf_fields.txt", fields)) {
    EXPECT_TRUE(fields.contains(field)) << field;
  }
}

constexpr const char* kStatements[] = {
    "CREATE TABLE t (id INT PRIMARY KEY, k INT CHECK (k > 0), name VARCHAR(9), KEY (k), KEY "
    "(name))",
    "CREATE REFERENCE TABLE r (id INT PRIMARY KEY, price DECIMAL(9, 2), day DATE)",
    "INSERT INTO t VALUES (1, 2, 'x') ON DUPLICATE KEY UPDATE name = VALUES(name)",
    "SELECT k, COUNT(*), MAX(name) FROM t WHERE id IN (1, 2, 3) OR id > 7 GROUP BY k",
    "SELECT id FROM t WHERE k = 2 OR name LIKE 'x%' ORDER BY name DESC LIMIT 2",
    "SELECT LAG(name) OVER w, SUM(id) OVER (w RANGE 2 PRECEDING) FROM t WHERE id = 1 WINDOW w AS "
    "(ORDER BY k)",
    "SELECT t.id, ROUND(price * 1.5), YEAR(day) FROM t LEFT JOIN r ON price = k",
    "SELECT id FROM t WHERE k < (SELECT MAX(price) FROM r WHERE r.id = t.id)",
    "SELECT * FROM t WHERE k > 1 FOR UPDATE SKIP LOCKED",
    "UPDATE t SET name = CONCAT(name, 'y') WHERE k < 5",
    "DELETE FROM t WHERE id = 1"};

// A loader is a plain function, so it has no other place for its results.
Lines& GetRecordedPrograms() {
  static Lines programs;
  return programs;
}

StatusOr<execution::LoadedProgramPointer> RecordProgram(std::string_view code) {
  GetRecordedPrograms().insert(absl::BytesToHexString(std::string(code)));
  return execution::LoadProgram(code);
}

TEST(GoldenEncodingTest, ProgramsLoadAndEncodeToTheSameBytes) {
  test_support::SteppedDatabase database(2, RecordProgram);
  for (const char* statement : kStatements) {
    ASSERT_EQ(database.Run(statement).status(), OkStatus()) << statement;
  }
  for (const std::string& line : ReadGoldenLines("programs.txt", GetRecordedPrograms())) {
    const std::string code = absl::HexStringToBytes(line);
    ASSERT_EQ(execution::LoadProgram(code).status(), OkStatus()) << line;
    ByteReader reader(code);
    const auto version = static_cast<ClusterVersion>(reader.ReadVarint());
    if (reader.ReadFixed<execution::ProgramKind>() != execution::ProgramKind::kFragment) continue;
    const execution::DecodedFragment decoded = execution::DecodeFragment(reader, version).value();
    const execution::EncodedFragment encoded =
        EncodeFragment(decoded.fragment, decoded.slot_types, decoded.subqueries);
    EXPECT_EQ(absl::BytesToHexString(encoded.program->code), line);
  }
}

}  // namespace
}  // namespace twinleaf
