#include <algorithm>
#include <limits>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using Kind = TypeName::Kind;

struct TypeSpelling {
  std::string_view phrase;
  Kind kind;
};

// A phrase comes before its prefixes.
constexpr TypeSpelling kTypeSpellings[] = {
    {"INT", Kind::kInt},
    {"INTEGER", Kind::kInt},
    {"INT4", Kind::kInt},
    {"TINYINT", Kind::kTinyInt},
    {"INT1", Kind::kTinyInt},
    {"SMALLINT", Kind::kSmallInt},
    {"INT2", Kind::kSmallInt},
    {"MEDIUMINT", Kind::kMediumInt},
    {"INT3", Kind::kMediumInt},
    {"MIDDLEINT", Kind::kMediumInt},
    {"BIGINT", Kind::kBigInt},
    {"INT8", Kind::kBigInt},
    {"DECIMAL", Kind::kDecimal},
    {"DEC", Kind::kDecimal},
    {"NUMERIC", Kind::kDecimal},
    {"FIXED", Kind::kDecimal},
    {"FLOAT", Kind::kFloat},
    {"FLOAT4", Kind::kFloat},
    {"DOUBLE PRECISION", Kind::kDouble},
    {"DOUBLE", Kind::kDouble},
    {"REAL", Kind::kDouble},
    {"FLOAT8", Kind::kDouble},
    {"BIT", Kind::kBit},
    {"VARCHAR", Kind::kVarChar},
    {"NVARCHAR", Kind::kVarChar},
    {"CHAR VARYING", Kind::kVarChar},
    {"CHARACTER VARYING", Kind::kVarChar},
    {"NATIONAL VARCHAR", Kind::kVarChar},
    {"CHAR", Kind::kChar},
    {"CHARACTER", Kind::kChar},
    {"NCHAR", Kind::kChar},
    {"NATIONAL CHAR", Kind::kChar},
    {"TINYTEXT", Kind::kTinyText},
    {"TEXT", Kind::kText},
    {"MEDIUMTEXT", Kind::kMediumText},
    {"LONGTEXT", Kind::kLongText},
    {"BINARY", Kind::kBinary},
    {"VARBINARY", Kind::kVarBinary},
    {"TINYBLOB", Kind::kTinyBlob},
    {"BLOB", Kind::kBlob},
    {"MEDIUMBLOB", Kind::kMediumBlob},
    {"LONGBLOB", Kind::kLongBlob},
    {"LONG VARBINARY", Kind::kMediumBlob},
    {"LONG VARCHAR", Kind::kMediumText},
    {"LONG", Kind::kMediumText},
    {"DATE", Kind::kDate},
    {"TIME", Kind::kTime},
    {"DATETIME", Kind::kDateTime},
    {"TIMESTAMP", Kind::kTimestamp},
    {"YEAR", Kind::kYear},
    {"ENUM", Kind::kEnum},
    {"SET", Kind::kSet},
    {"JSON", Kind::kJson},
};

// FLOAT(p) above this precision in bits is DOUBLE.
constexpr uint32_t kFloatPrecision = 24;

Kind ReadTypeKind(TokenStream& tokens) {
  for (const TypeSpelling& spelling : kTypeSpellings) {
    if (tokens.Accept(spelling.phrase)) return spelling.kind;
  }
  tokens.RefuseAny({"GEOMETRY", "POINT", "LINESTRING", "POLYGON", "MULTIPOINT", "MULTILINESTRING",
                    "MULTIPOLYGON", "GEOMETRYCOLLECTION", "VECTOR"},
                   "the type ");
  tokens.FailSyntax();
  return Kind::kInt;
}

uint32_t ReadLength(TokenStream& tokens) {
  return std::min<uint64_t>(tokens.ReadInteger(), std::numeric_limits<uint32_t>::max());
}

void ReadTypeArguments(TokenStream& tokens, TypeName& type) {
  if (type.kind == Kind::kEnum || type.kind == Kind::kSet) {
    type.members =
        ReadParenthesizedList(tokens, [](TokenStream& inner) { return inner.ReadString(); });
    return;
  }
  if (type.kind == Kind::kDate || type.kind == Kind::kJson) return;
  if (!tokens.Accept("(")) {
    if (type.kind == Kind::kVarChar || type.kind == Kind::kVarBinary) tokens.FailSyntax();
    return;
  }
  type.length = ReadLength(tokens);
  if (type.kind >= Kind::kDecimal && type.kind <= Kind::kDouble && tokens.Accept(",")) {
    type.scale = ReadLength(tokens);
  }
  tokens.Expect(")");
  if (type.kind == Kind::kFloat && !type.scale.has_value()) {
    if (*type.length > kFloatPrecision) type.kind = Kind::kDouble;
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
  if (tokens.AcceptAny({"BOOL", "BOOLEAN"})) return {.kind = Kind::kTinyInt, .length = 1};
  TypeName type{.kind = ReadTypeKind(tokens)};
  ReadTypeArguments(tokens, type);
  if (type.kind <= Kind::kDouble) {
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
    TypeName type{.kind = Kind::kBigInt, .is_unsigned = tokens.Is("UNSIGNED")};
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
