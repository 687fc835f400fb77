#include "io/linux/socket_address.h"

#include <gtest/gtest.h>

namespace twinleaf::io {
namespace {

// Account hosts are matched against this text.
TEST(SocketAddressTest, FormatsAnIpv4PeerOfAnIpv6SocketAsIpv4) {
  EXPECT_EQ(SocketAddress::Parse("[::ffff:192.0.2.5]:3306")->at(0).Format(), "192.0.2.5:3306");
  EXPECT_EQ(SocketAddress::Parse("[2001:db8::5]:3306")->at(0).Format(), "[2001:db8::5]:3306");
}

}  // namespace
}  // namespace twinleaf::io
