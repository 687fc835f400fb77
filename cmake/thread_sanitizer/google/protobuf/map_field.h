// With __SANITIZE_THREAD__, Protobuf's header adds two members to MapFieldBase. Debian's library
// was built without them, and would corrupt every map field that it touches.
#pragma once

#include <version>  // libstdc++ must see the macro.

#pragma push_macro("__SANITIZE_THREAD__")
#undef __SANITIZE_THREAD__
#include_next <google/protobuf/map_field.h>
#pragma pop_macro("__SANITIZE_THREAD__")
