// A replica driven by lines on stdin; each answer is a line of JSON. usage: nf FILE ID [all|none|topic,topic]
#include <iostream>
#include <map>
#include <sstream>
#include <tallycast/replica.hpp>
#include <thread>
using namespace tallycast;
using namespace std::chrono_literals;
// NOLINTNEXTLINE(misc-use-anonymous-namespace)
static std::string q(const std::string& s) {
  std::string o = "\"";
  for (char c : s) {
    if (c == '"' || c == '\\') {
      o += '\\';
    }
    o += c == '\n' ? ' ' : c;
  }
  return o + "\"";
}
template <class V>
// NOLINTNEXTLINE(misc-use-internal-linkage)
std::string list(const V& v) {
  std::string o = "[";
  for (auto x : v) {
    if (o.size() > 1) {
      o += ",";
    }
    o += std::to_string(x);
  }
  return o + "]";
}
// NOLINTNEXTLINE(misc-use-anonymous-namespace)
static double ms(Duration d) { return std::chrono::duration<double, std::milli>(d).count(); }
// NOLINTNEXTLINE(readability-function-cognitive-complexity,readability-function-size)
int main(int argc, char** argv) try {
  ReplicaOptions opt;
  std::string sub = argc > 3 ? argv[3] : "all";
  if (sub != "all") {
    opt.topics.emplace();
    if (sub != "none") {
      std::stringstream s(sub);
      std::string t;
      while (getline(s, t, ',')) {
        opt.topics->push_back(Topic(std::stoul(t)));
      }
    }
  }
  Replica r(load_cluster(argv[1]), std::stoi(argv[2]), opt);
  r.start();
  std::map<std::string, Adder*> adders;
  std::jthread bg;
  std::atomic<uint64_t> bgn{0};
  std::cout << "{}" << '\n';
  for (std::string line; getline(std::cin, line);) {
    std::istringstream in(line);
    std::string c;
    std::string v;
    in >> c;
    std::ostringstream o;
    auto t0 = Clock::now();
    try {
      if (c == "status") {
        auto s = r.status();
        o << "\"ready\":" << s.ready << ",\"failed\":" << s.failed << ",\"run\":" << s.run << ",\"problems\":[";
        for (size_t i = 0; i < s.problems.size(); ++i) {
          // NOLINTNEXTLINE(readability-uppercase-literal-suffix)
          o << ((i != 0u) ? "," : "") << q(s.problems[i]);
        }
        o << "],\"m\":{";
        // NOLINTNEXTLINE(modernize-use-bool-literals,readability-implicit-bool-conversion)
        bool f = 0;
        for (auto& m : s.metrics) {
          // NOLINTNEXTLINE(readability-uppercase-literal-suffix)
          if (m.value != 0u) {
            o << (f ? "," : "") << q(std::string(m.name)) << ":" << m.value;
            // NOLINTNEXTLINE(modernize-use-bool-literals,readability-implicit-bool-conversion)
            f = 1;
          }
        }
        o << "}";
      } else if (c == "add") {
        in >> v;
        auto& a = adders[v];
        if (a == nullptr) {
          a = &r.variable(v).make_adder();
        }
        uint32_t k;
        uint64_t b;
        uint64_t p;
        while (in >> k >> b >> p) {
          a->add(Key{k}, {b, p});
        }
        o << "\"ok\":1";
      } else if (c == "bg") {
        uint32_t k;
        in >> v >> k;
        auto* a = &r.variable(v).make_adder();
        bg = std::jthread([a, k, &bgn](const std::stop_token& s) {
          while (!s.stop_requested()) {
            a->add(Key{k}, {100, 1});
            ++bgn;
            std::this_thread::sleep_for(1ms);
          }
        });
        o << "\"ok\":1";
      } else if (c == "bgstop") {
        bg = {};
        o << "\"n\":" << bgn;
      } else if (c == "pub" || c == "pubread") {
        int lim;
        in >> v >> lim;
        std::vector<Entry> e;
        uint32_t k;
        uint64_t b;
        uint64_t p;
        while (in >> k >> b >> p) {
          e.push_back({Key{k}, {b, p}});
        }
        auto f = r.variable(v).publish(e);
        if (f.wait_for(lim * 1ms) != std::future_status::ready) {
          o << R"("out":"pending")";
        } else {
          auto x = f.get();
          o << "\"out\":"
            << q(x.outcome == Outcome::kSaved ? "saved"
                 // NOLINTNEXTLINE(readability-avoid-nested-conditional-operator)
                 : x.outcome == Outcome::kRefused ? "refused"
                                                  : "unknown")
            << ",\"acks\":[";
          for (size_t i = 0; i < x.acks.size(); ++i) {
            // NOLINTNEXTLINE(readability-uppercase-literal-suffix)
            o << ((i != 0u) ? "," : "") << "[" << raw(x.acks[i].topic) << "," << raw(x.acks[i].epoch) << ","
              << raw(x.acks[i].sequence) << "]";
          }
          o << "]";
          if (c == "pubread") {
            auto y = r.variable(v).read(std::vector{e[0].key});
            if (y) {
              o << ",\"fresh\":" << y->freshness().fresh << ",\"p\":" << y->even_if_stale()[0].packets;
            }
          }
        }
      } else if (c == "read" || c == "local") {
        in >> v;
        std::vector<Key> ks;
        for (uint32_t k; in >> k;) {
          ks.push_back(Key{k});
        }
        auto x = c == "read" ? r.variable(v).read(ks) : r.variable(v).read_local(ks);
        if (!x) {
          o << "\"none\":1";
        } else {
          const auto& f = x->freshness();
          o << "\"fresh\":" << f.fresh << ",\"age\":" << (f.age ? ms(*f.age) : -1)
            << ",\"silent\":" << list(f.silent_publishers) << ",\"holding\":" << list(f.holding_publishers);
          std::vector<uint64_t> b;
          std::vector<uint64_t> p;
          for (const auto& t : x->even_if_stale()) {
            b.push_back(t.bytes), p.push_back(t.packets);
          }
          o << ",\"b\":" << list(b) << ",\"p\":" << list(p);
        }
      } else if (c == "reload") {
        r.set_replicas(load_cluster(argv[1]).replicas);
        o << "\"ok\":1";
      } else if (c == "stop") {
        int l;
        in >> l;
        bg = {};
        o << "\"saved\":" << r.stop(l * 1ms) << ",\"n\":" << bgn;
      } else {
        o << R"("error":"?")";
      }
    } catch (std::exception& e) {
      o.str("");
      o << "\"error\":" << q(e.what());
    }
    std::cout << "{" << o.str() << ",\"ms\":" << ms(Clock::now() - t0) << "}" << '\n';
  }
} catch (std::exception& e) {
  std::cout << "{\"error\":" << q(e.what()) << "}" << '\n';
  return 1;
}
