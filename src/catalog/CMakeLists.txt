twinleaf_add_library(catalog twinleaf_topology twinleaf_types PkgConfig::re2)
