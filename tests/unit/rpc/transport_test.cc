#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "rpc/messenger.h"
#include "tests/support/simulated_io/simulated_loop.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::rpc {
namespace {

using simulated_io::Simulator;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr char kFailure[] = "failure";

std::string GetHost(NodeId id) { return "node-" + std::to_string(id); }
std::string GetAddress(NodeId id) { return GetHost(id) + ":1"; }

// A node with one shard that records its messages and link failures in order.
struct TestNode {
  TestNode(Simulator& simulator, NodeId id, uint64_t cluster_id = 1, io::TlsContext* tls = nullptr,
           VersionRange versions = {5, 5})
      : process(&simulator.GetHost(GetHost(id))),
        messenger({id, simulator.random()() | 1, cluster_id, GetAddress(id), tls, versions}) {
    environment = process.CreateLoop("main", io::Runtime::Priority::kNormal);
    transport = messenger.AddShard(kControlShard, environment);
    transport->SetHandler(Service::kRequest,
                          [this](const Message& message) { events.emplace_back(message.payload); });
    transport->AddLinkFailureHandler([this](Endpoint) { events.emplace_back(kFailure); });
    EXPECT_TRUE(messenger.Listen(environment).ok());
    messenger.SetNodeAddress(1, GetAddress(1));
    messenger.SetNodeAddress(2, GetAddress(2));
  }
  ~TestNode() { process.Kill(); }

  void Send(NodeId receiver, const std::string& text) const {
    transport->SendBytes({receiver, kControlShard}, Service::kRequest, text);
  }

  bool AreDelaysSuspended() const {
    return environment.clock->GetMonotonicTime() <
           static_cast<simulated_io::SimulatedLoop*>(environment.loop)->suspension_end_time();
  }

  simulated_io::Process process;
  io::Environment environment;
  Messenger messenger;
  Transport* transport;
  std::vector<std::string> events;
};

TEST(TransportTest, SimultaneousDialsDeliverInOrderWithoutFailure) {
  Simulator simulator(1);
  TestNode first(simulator, 1);
  TestNode second(simulator, 2);
  const std::string large(3 << 20, 'x');
  first.Send(2, "a");
  second.Send(1, "b");
  first.Send(1, "self");
  simulator.RunFor(seconds(5));
  first.Send(2, large);
  simulator.RunFor(seconds(5));
  EXPECT_THAT(first.events, ElementsAre("self", "b"));
  EXPECT_THAT(second.events, ElementsAre("a", large));
}

TEST(TransportTest, ExpeditionReachesThePeerAndItsReplicaAndEnds) {
  for (const ClusterVersion version : {cluster_version::kSafetyFixes, cluster_version::kPeakLoad}) {
    Simulator simulator(1);
    TestNode coordinator(simulator, 3, 1, nullptr, {version, version});
    TestNode primary(simulator, 1, 1, nullptr, {version, version});
    TestNode replica(simulator, 2, 1, nullptr, {version, version});
    const auto replicate_for = [&](milliseconds duration) {
      for (; duration > milliseconds(0); duration -= milliseconds(1)) {
        primary.transport->SendBytes({2, kControlShard}, Service::kReplication, "record");
        replica.transport->SendBytes({1, kControlShard}, Service::kReplication, "record");
        simulator.RunFor(milliseconds(1));
      }
    };
    coordinator.Send(1, "write");
    replicate_for(milliseconds(500));
    EXPECT_FALSE(primary.AreDelaysSuspended());

    coordinator.transport->Expedite({1, kControlShard});
    replicate_for(milliseconds(15));
    const bool is_supported = version >= cluster_version::kPeakLoad;
    EXPECT_TRUE(coordinator.AreDelaysSuspended());
    EXPECT_EQ(primary.AreDelaysSuspended(), is_supported);
    EXPECT_EQ(replica.AreDelaysSuspended(), is_supported);
    EXPECT_EQ(primary.transport->IsExpeditedBy({3, kControlShard}), is_supported);
    EXPECT_FALSE(primary.transport->IsExpeditedBy({2, kControlShard}));

    // The two leaves do not keep expediting each other.
    replicate_for(milliseconds(50));
    EXPECT_FALSE(primary.AreDelaysSuspended() || replica.AreDelaysSuspended());
    EXPECT_THAT(primary.events, ElementsAre("write"));
  }
}

constexpr VersionRange kIdleLinkVersions{cluster_version::kPeakLoad, cluster_version::kPeakLoad};

// A reset is a failure only while a link is open.
TEST(TransportTest, IdleLinkClosesWithoutAFailureFromClusterVersion7) {
  for (const bool is_supported : {true, false}) {
    Simulator simulator(1);
    const VersionRange versions = is_supported ? kIdleLinkVersions : VersionRange{6, 6};
    TestNode first(simulator, 1, 1, nullptr, versions);
    TestNode second(simulator, 2, 1, nullptr, versions);
    first.Send(2, "a");
    for (int period = 0; period < 3; ++period) {
      simulator.RunFor(seconds(1));
      first.messenger.CloseIdleLinks(kControlShard);
    }
    simulator.RunFor(seconds(1));
    EXPECT_THAT(second.events, ElementsAre("a"));
    simulator.fabric().BreakConnections(GetHost(1), GetHost(2));
    simulator.RunFor(seconds(1));
    EXPECT_EQ(first.events.size(), is_supported ? 0 : 1);
  }
}

TEST(TransportTest, MessagesThatRaceWithTheClosingOfAnIdleLinkArriveOnceAndInOrder) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Simulator simulator(seed);
    TestNode first(simulator, 1, 1, nullptr, kIdleLinkVersions);
    TestNode second(simulator, 2, 1, nullptr, kIdleLinkVersions);
    const std::array<TestNode*, 2> nodes = {&first, &second};
    std::array<std::vector<std::string>, 2> expected_events;
    for (int round = 0; round < 200; ++round) {
      for (size_t index = 0; index < 2; ++index) {
        const auto draw_delay = [&] { return simulator.DrawDuration({}, milliseconds(2)); };
        simulator.Schedule(draw_delay(),
                           [&, index] { nodes[index]->messenger.CloseIdleLinks(kControlShard); });
        for (int count = 0; count < 2 && simulator.random()() % 5 == 0; ++count) {
          simulator.Schedule(draw_delay(), [&, index] {
            std::vector<std::string>& expected = expected_events[1 - index];
            nodes[index]->Send(2 - index, expected.emplace_back(std::to_string(expected.size())));
          });
        }
      }
      simulator.RunFor(seconds(1));
    }
    ASSERT_EQ(first.events, expected_events[0]) << seed;
    ASSERT_EQ(second.events, expected_events[1]) << seed;
  }
}

TEST(TransportTest, RefusedConnectionAndUnknownAddressAreFailures) {
  Simulator simulator(1);
  TestNode first(simulator, 1);
  first.Send(2, "a");
  first.Send(3, "a");
  simulator.RunFor(milliseconds(10));
  EXPECT_THAT(first.events, ElementsAre(kFailure, kFailure));
}

TEST(TransportTest, NodeWithoutAddressJoinsAndGetsAnAnswer) {
  Simulator simulator(1);
  TestNode member(simulator, 1);
  TestNode joiner(simulator, 7, 0);
  joiner.transport->SendToAddress(GetAddress(1), Service::kRequest, "join");
  simulator.RunFor(milliseconds(10));
  member.Send(7, "welcome");
  joiner.transport->SendToAddress(GetAddress(1), Service::kRequest, "again");
  simulator.RunFor(seconds(10));
  EXPECT_THAT(member.events, ElementsAre("join", "again"));
  EXPECT_THAT(joiner.events, ElementsAre("welcome"));
}

TEST(TransportTest, MovedNodeGetsAnAnswerWhileItsFormerAddressIsDialed) {
  Simulator simulator(1);
  TestNode member(simulator, 1);
  TestNode moved(simulator, 2);
  simulator.fabric().SetIsolated("former", true);
  member.messenger.SetNodeAddress(2, "former:1");
  member.Send(2, "lost");
  moved.transport->SendToAddress(GetAddress(1), Service::kRequest, "join");
  simulator.RunFor(milliseconds(10));
  member.Send(2, "welcome");
  simulator.RunFor(seconds(10));
  EXPECT_THAT(member.events, ElementsAre(kFailure, "join"));
  EXPECT_THAT(moved.events, ElementsAre("welcome"));
}

TEST(TransportTest, SimultaneousDialsByAddressAndByIdLeaveAWorkingLink) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Simulator simulator(seed);
    TestNode first(simulator, 1);
    TestNode second(simulator, 2);
    first.Send(2, "early");
    simulator.RunFor(std::chrono::microseconds(5 * seed));
    second.transport->SendToAddress(GetAddress(1), Service::kRequest, "join");
    simulator.RunFor(milliseconds(10));
    first.events.clear();
    second.events.clear();
    first.Send(2, "a");
    second.Send(1, "b");
    simulator.RunFor(seconds(10));
    EXPECT_THAT(first.events, ElementsAre("b")) << seed;
    EXPECT_THAT(second.events, ElementsAre("a")) << seed;
  }
}

TEST(TransportTest, AnotherClusterIsRefused) {
  Simulator simulator(1);
  TestNode first(simulator, 1, 10);
  TestNode second(simulator, 2, 11);
  first.Send(2, "a");
  simulator.RunFor(seconds(1));
  EXPECT_THAT(first.events, ElementsAre(kFailure));
  EXPECT_THAT(second.events, IsEmpty());
}

TEST(TransportTest, NoMessageOfALaterVersionReachesAPeerWithoutIt) {
  for (const Duration handshake_time : {milliseconds(0), milliseconds(10)}) {
    Simulator simulator(1);
    TestNode upgraded(simulator, 1, 1, nullptr, {5, 6});
    TestNode old(simulator, 2);
    upgraded.Send(2, "version 5");
    simulator.RunFor(handshake_time);
    upgraded.messenger.SetClusterVersion(6);
    for (int attempt = 0; attempt < 2; ++attempt) {
      upgraded.Send(2, "version 6");
      simulator.RunFor(milliseconds(10));
    }
    EXPECT_THAT(upgraded.events, ElementsAre(kFailure, kFailure));
    EXPECT_THAT(old.events, testing::Not(testing::Contains("version 6")));
    EXPECT_EQ(upgraded.process.termination_reason(), OkStatus());
    // Only a node that it has dialed itself can terminate a node.
    EXPECT_EQ(old.process.termination_reason(), OkStatus());
    old.Send(1, "version 5");
    simulator.RunFor(milliseconds(10));
    EXPECT_EQ(GetMessage(old.process.termination_reason()),
              "the node at node-1:1 has cluster version 6, but this node supports only cluster "
              "version 5; start it with the release that the cluster runs");
  }
}

TEST(TransportTest, LinkOfTwoUpgradedNodesSurvivesTheActivation) {
  Simulator simulator(1);
  TestNode first(simulator, 1, 1, nullptr, {5, 6});
  TestNode second(simulator, 2, 1, nullptr, {5, 6});
  first.Send(2, "version 5");
  simulator.RunFor(milliseconds(10));
  first.messenger.SetClusterVersion(6);
  first.Send(2, "version 6");
  second.Send(1, "version 5");
  simulator.RunFor(milliseconds(10));
  EXPECT_THAT(first.events, ElementsAre("version 5"));
  EXPECT_THAT(second.events, ElementsAre("version 5", "version 6"));
}

TEST(TransportTest, OnlyTheSameSecretConnects) {
  const auto secret = io::TlsContext::CreateWithSharedSecret("secret");
  const auto other_secret = io::TlsContext::CreateWithSharedSecret("other");
  Simulator simulator(1);
  TestNode server(simulator, 1, 1, secret->get());
  TestNode member(simulator, 2, 1, secret->get());
  TestNode wrong_secret(simulator, 3, 1, other_secret->get());
  TestNode no_secret(simulator, 4);
  const std::string large(1 << 20, 'x');
  member.Send(1, large);
  wrong_secret.Send(1, "b");
  no_secret.Send(1, "c");
  simulator.RunFor(seconds(5));
  EXPECT_THAT(server.events, ElementsAre(large));
  EXPECT_THAT(member.events, IsEmpty());
  EXPECT_THAT(wrong_secret.events, ElementsAre(kFailure));
  EXPECT_THAT(no_secret.events, ElementsAre(kFailure));
}

// Numbers ascend at the receiver, and a gap between two is always announced by a link failure.
TEST(TransportTest, MessagesStayOrderedThroughRandomFailures) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Simulator simulator(seed);
    std::array<TestNode, 2> nodes{TestNode(simulator, 1), TestNode(simulator, 2)};
    std::array<int, 2> sent_counts{};
    for (int step = 0; step < 300; ++step) {
      const size_t index = simulator.random()() % 2;
      const NodeId peer = 2 - index;
      const uint64_t action = step < 250 ? simulator.random()() % 30 : 2;
      if (action == 0) nodes[index].transport->CloseLink({peer, kControlShard});
      if (action == 1) simulator.fabric().BreakConnections(GetHost(1), GetHost(2));
      nodes[index].Send(peer, std::to_string(++sent_counts[index]));
      simulator.RunFor(simulator.DrawDuration({}, std::chrono::microseconds(400)));
    }
    simulator.RunFor(seconds(1));
    for (size_t index = 0; index < 2; ++index) {
      int last_number = 0;
      bool may_skip = true;
      for (const std::string& event : nodes[index].events) {
        if (event != kFailure) {
          const int number = std::stoi(event);
          ASSERT_TRUE(may_skip ? number > last_number : number == last_number + 1) << seed;
          last_number = number;
        }
        may_skip = event == kFailure;
      }
      ASSERT_EQ(last_number, sent_counts[1 - index]) << seed;
    }
  }
}

TEST(TransportTest, OversizedMessageFailsOnlyItsLink) {
  Simulator simulator(1);
  TestNode first(simulator, 1);
  TestNode second(simulator, 2);
  first.transport->Send({2, kControlShard}, Service::kRequest, [](ByteWriter& writer) {
    writer.output()->append(kMaxPayloadSize + 1, 'x');
  });
  simulator.RunFor(seconds(1));
  first.Send(2, "a");
  simulator.RunFor(seconds(1));
  EXPECT_THAT(first.events, ElementsAre(kFailure));
  std::erase(second.events, kFailure);
  EXPECT_THAT(second.events, ElementsAre("a"));
}

}  // namespace
}  // namespace twinleaf::rpc
