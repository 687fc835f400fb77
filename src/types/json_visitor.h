#ifndef TWINLEAF_TYPES_JSON_VISITOR_H_
#define TWINLEAF_TYPES_JSON_VISITOR_H_

#include <string_view>

#include "types/json.h"

namespace twinleaf {

// Receives the parts of a document in order. A JsonDocument can take 30 times the size of its text.
class JsonVisitor {
 public:
  virtual ~JsonVisitor() = default;

  virtual void BeginContainer(bool is_object) = 0;
  virtual void EndContainer() = 0;
  virtual void VisitKey(std::string_view key) = 0;
  virtual void VisitScalar(const JsonDocument& scalar) = 0;
};

// Passes the document of a kJson value to `visitor`. Returns false if its text is invalid.
bool VisitJson(const Value& value, JsonVisitor& visitor);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_JSON_VISITOR_H_
