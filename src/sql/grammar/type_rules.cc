#include <algorithm>
#include <limits>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using TypeNameKind = TypeName::Kind;

struct TypeSpelling {
  std::string_view phrase;
  TypeNameKind kind;
};

// A phrase comes before its prefixes.
constexpr TypeSpelling kTypeSpellings[] = {
    {"INT", TypeNameKind::kInt},
    {"INTEGER", TypeNameKind::kInt},
    {"INT4", TypeNameKind::kInt},
    {"TINYINT", TypeNameKind::kTinyInt},
    {"INT1", TypeNameKind::kTinyInt},
    {"SMALLINT", TypeNameKind::kSmallInt},
    {"INT2", TypeNameKind::kSmallInt},
    {"MEDIUMINT", TypeNameKind::kMediumInt},
    {"INT3", TypeNameKind::kMediumInt},
    {"MIDDLEINT", TypeNameKind::kMediumInt},
    {"BIGINT", TypeNameKind::kBigInt},
    {"INT8", TypeNameKind::kBigInt},
    {"DECIMAL", TypeNameKind::kDecimal},
    {"DEC", TypeNameKind::kDecimal},
    {"NUMERIC", TypeNameKind::kDecimal},
    {"FIXED", TypeNameKind::kDecimal},
    {"FLOAT", TypeNameKind::kFloat},
    {"FLOAT4", TypeNameKind::kFloat},
    {"DOUBLE PRECISION", TypeNameKind::kDouble},
    {"DOUBLE", TypeNameKind::kDouble},
    {"REAL", TypeNameKind::kDouble},
    {"FLOAT8", TypeNameKind::kDouble},
    {"BIT", TypeNameKind::kBit},
    {"VARCHAR", TypeNameKind::kVarChar},
    {"NVARCHAR", TypeNameKind::kVarChar},
    {"CHAR VARYING", TypeNameKind::kVarChar},
    {"CHARACTER VARYING", TypeNameKind::kVarChar},
    {"NATIONAL VARCHAR", TypeNameKind::kVarChar},
    {"CHAR", TypeNameKind::kChar},
    {"CHARACTER", TypeNameKind::kChar},
    {"NCHAR", TypeNameKind::kChar},
    {"NATIONAL CHAR", TypeNameKind::kChar},
    {"TINYTEXT", TypeNameKind::kTinyText},
    {"TEXT", TypeNameKind::kText},
    {"MEDIUMTEXT", TypeNameKind::kMediumText},
    {"LONGTEXT", TypeNameKind::kLongText},
    {"BINARY", TypeNameKind::kBinary},
    {"VARBINARY", TypeNameKind::kVarBinary},
    {"TINYBLOB", TypeNameKind::kTinyBlob},
    {"BLOB", TypeNameKind::kBlob},
    {"MEDIUMBLOB", TypeNameKind::kMediumBlob},
    {"LONGBLOB", TypeNameKind::kLongBlob},
    {"LONG VARBINARY", TypeNameKind::kMediumBlob},
    {"LONG VARCHAR", TypeNameKind::kMediumText},
    {"LONG", TypeNameKind::kMediumText},
    {"DATE", TypeNameKind::kDate},
    {"TIME", TypeNameKind::kTime},
    {"DATETIME", TypeNameKind::kDateTime},
    {"TIMESTAMP", TypeNameKind::kTimestamp},
    {"YEAR", TypeNameKind::kYear},
    {"ENUM", TypeNameKind::kEnum},
    {"SET", TypeNameKind::kSet},
    {"JSON", TypeNameKind::kJson},
};

// FLOAT(p) above this precision in bits is DOUBLE.
constexpr uint32_t kFloatPrecision = 24;

TypeNameKind ReadTypeKind(TokenStream& tokens) {
  for (const TypeSpelling& spelling : kTypeSpellings) {
    if (tokens.Accept(spelling.phrase)) return spelling.kind;
  }
  tokens.RefuseAny({"GEOMETRY", "POINT", "LINESTRING", "POLYGON", "MULTIPOINT", "MULTILINESTRING",
                    "MULTIPOLYGON", "GEOMETRYCOLLECTION", "VECTOR"},
                   "the type ");
  tokens.FailSyntax();
  return TypeNameKind::kInt;
}

uint32_t ReadLength(TokenStream& tokens) {
  return std::min<uint64_t>(tokens.ReadInteger(), std::numeric_limits<uint32_t>::max());
}

void ReadTypeArguments(TokenStream& tokens, TypeName& type) {
  if (type.kind == TypeNameKind::kEnum || type.kind == TypeNameKind::kSet) {
    type.members =
        ReadParenthesizedList(tokens, [](TokenStream& inner) { return inner.ReadString(); });
    return;
  }
  if (type.kind == TypeNameKind::kDate || type.kind == TypeNameKind::kJson) return;
  if (!tokens.Accept("(")) {
    if (type.kind == TypeNameKind::kVarChar || type.kind == TypeNameKind::kVarBinary)
      tokens.FailSyntax();
    return;
  }
  type.length = ReadLength(tokens);
  if (type.kind >= TypeNameKind::kDecimal && type.kind <= TypeNameKind::kDouble &&
      tokens.Accept(",")) {
    type.scale = ReadLength(tokens);
  }
  tokens.Expect(")");
  if (type.kind == TypeNameKind::kFloat && !type.scale.has_value()) {
    if (*type.length > kFloatPrecision) type.kind = TypeNameKind::kDouble;
    type.length.reset();
  }
}

}  // namespace

bool AcceptCharacterSetKeyword(TokenStream& tokens) {
  return tokens.AcceptAny({"CHARACTER SET", "CHARSET", "CHAR SET"});
}

std::string_view GetColumnTypeName(TypeName::Kind kind) {
  return std::ranges::find(kTypeSpellings, kind, &TypeSpelling::kind)->phrase;
}

TypeName ReadColumnType(TokenStream& tokens) {
  if (tokens.AcceptAny({"BOOL", "BOOLEAN"})) return {.kind = TypeNameKind::kTinyInt, .length = 1};
  TypeName type{.kind = ReadTypeKind(tokens)};
  ReadTypeArguments(tokens, type);
  if (type.kind <= TypeNameKind::kDouble) {
    type.is_unsigned = tokens.Accept("UNSIGNED");
    tokens.Accept("SIGNED");
    tokens.RefuseAny({"ZEROFILL"});
    return type;
  }
  bool has_binary_collation = tokens.Accept("BINARY");
  if (AcceptCharacterSetKeyword(tokens)) type.character_set = tokens.ReadLowerCaseName();
  has_binary_collation |= tokens.Accept("BINARY");
  // Without a character set, the suffix alone selects the binary collation of the default one.
  if (has_binary_collation) type.collation = type.character_set + "_bin";
  return type;
}

TypeName ReadCastType(TokenStream& tokens) {
  if (tokens.IsAny({"SIGNED", "UNSIGNED"})) {
    TypeName type{.kind = TypeNameKind::kBigInt, .is_unsigned = tokens.Is("UNSIGNED")};
    tokens.Advance();
    tokens.AcceptAny({"INTEGER", "INT"});
    return type;
  }
  if (!tokens.IsAny({"BINARY", "CHAR", "NCHAR", "CHARACTER", "DATE", "DATETIME", "TIME", "YEAR",
                     "DECIMAL", "DEC", "DOUBLE", "FLOAT", "REAL", "JSON"})) {
    tokens.FailSyntax();
  }
  TypeName type = ReadColumnType(tokens);
  if (type.is_unsigned) tokens.FailSyntax();
  tokens.RefuseAny({"ARRAY"}, "CAST to ");
  return type;
}

}  // namespace twinleaf::sql
