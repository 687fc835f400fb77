#ifndef TWINLEAF_DDL_DEFINITIONS_PUBLICATION_H_
#define TWINLEAF_DDL_DEFINITIONS_PUBLICATION_H_

#include <map>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/jobs/job.pb.h"

namespace twinleaf::ddl {

// The tables of a catalog as they will be once a job has succeeded.
class Publication {
 public:
  // `base` must outlive this object. `tables` has the changed definitions, and null for a dropped
  // table.
  explicit Publication(const catalog::Catalog& base,
                       std::map<TableId, catalog::TablePointer> tables = {});
  // Takes the last definition of each table in the steps of `job`, which has not started.
  static StatusOr<Publication> FromJob(const catalog::Catalog& base, const Job& job);
  // Returns the tables as they are after the further `step`.
  StatusOr<Publication> ApplyStep(const Step& step) const;

  // As in catalog::Catalog.
  catalog::TablePointer FindTable(TableId id) const;
  catalog::TablePointer FindParent(const catalog::Table& child,
                                   const catalog::ForeignKey& key) const;
  // Returns the unchanged tables with a foreign key that names a changed one.
  std::vector<catalog::TablePointer> ListUnchangedChildren() const;

  // Fails with the first Defect that a changed table, or a child of one, does not have in `base`.
  // So a damaged table can still be altered. A missing parent is accepted, because
  // foreign_key_checks = 0 permits it.
  Status Validate() const;

  // A foreign key can name a table before that exists or matches. Gives each child that gains a
  // parent a new version, in the last step of `job` that changes the parent.
  void AddChildVersions(Job& job) const;

 private:
  catalog::TablePointer FindNamedParent(const catalog::ForeignKey& key) const;

  const catalog::Catalog& base_;
  std::map<TableId, catalog::TablePointer> tables_;
  // The keys are the database and the name, in the definitions of `tables_`.
  std::map<std::pair<std::string_view, std::string_view>, catalog::TablePointer> tables_by_name_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_PUBLICATION_H_
