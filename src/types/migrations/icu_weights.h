#ifndef TWINLEAF_TYPES_MIGRATIONS_ICU_WEIGHTS_H_
#define TWINLEAF_TYPES_MIGRATIONS_ICU_WEIGHTS_H_

#include <string>

// The weights in the stored keys of columns that release 0.2.0 created. They come from ICU 72, and
// differ from MySQL's for some characters.
namespace twinleaf {

// Returns the upper case of the base letter of `character`.
char32_t FoldWithIcu(char32_t character);

// Returns the bytes of the primary weights in ICU's root collation.
std::string GetIcuRootWeight(char32_t character);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_MIGRATIONS_ICU_WEIGHTS_H_
