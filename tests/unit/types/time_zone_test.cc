#include "types/time_zone.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/errors.h"

namespace twinleaf {
namespace {

TEST(TimeZoneTest, LackOfDescriptorsIsATemporaryError) {
  ASSERT_TRUE(TimeZone::Find("Africa/Lagos").ok());
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit zero_limit{0, limit.rlim_max};
  for (const char* name : {"Africa/Nairobi", "Indian/Maldives"}) {
    setrlimit(RLIMIT_NOFILE, &zero_limit);
    const Status status = TimeZone::Find(name).status();
    setrlimit(RLIMIT_NOFILE, &limit);
    EXPECT_TRUE(HasErrorCode(status, errors::kIo)) << status;
    EXPECT_TRUE(TimeZone::Find(name).ok()) << name;
  }
  for (const char* name : {"Africa/Lagos/Ikeja", "Africa", "leapseconds"}) {
    EXPECT_TRUE(HasErrorCode(TimeZone::Find(name).status(), errors::kUnknownTimeZone)) << name;
  }
}

}  // namespace
}  // namespace twinleaf
