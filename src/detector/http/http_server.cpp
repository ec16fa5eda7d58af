#include "detector/http/http_server.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <microhttpd.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <nlohmann/json.hpp>

#include "detector/http/call_signature.hpp"
#include "detector/http/call_source.hpp"
#include "detector/http/certificates.hpp"
#include "detector/http/channel.hpp"
#include "detector/http/turns.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/host_port.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {
namespace {

/// Holds a request line and its headers. A thousand escaped IPv6 prefixes take 70 KiB, and 56 KiB more once parsed.
constexpr std::size_t kConnectionMemory = std::size_t{256} << 10U;
constexpr unsigned kIdleSeconds = 60;
/// A node would not use its connection again, but may not get round to closing it.
constexpr unsigned kIdleSecondsOfNode = 2 * kLongestRest.count();
constexpr auto kDrainLimit = std::chrono::seconds(1);
/// The one POST that changes nothing. Its body may list a million keys of eight digits.
constexpr std::string_view kReadPath = "/v1/read";
constexpr std::size_t kMostReadBodyBytes = std::size_t{10} << 20U;

/// One request, from its headers to the end of its answer.
struct Exchange {
  NodeName receiver;
  const HttpRoute* route = nullptr;
  std::optional<HttpResponse> refusal;
  Request request;
  /// If another node made the call.
  std::optional<CallSignature> signature;
  /// The token that admitted it, if any, and the role that it needs.
  std::string token;
  TokenRole role = TokenRole::kRead;
  std::size_t most_body_bytes = kMaxBodyBytes;
  /// The daemon sends the body from here.
  HttpResponse response;
  /// Its part of kMaxUnreadBytes, for a long body and then for its answer.
  std::size_t unread_bytes = 0;
};

/// Without SO_REUSEPORT, so that a second process on the port fails instead of taking half of the calls.
int listen_on(std::string_view text) {
  const sockaddr_in address = HostPort::parse(text).socket_address();
  const int socket = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  const int on = 1;
  if (socket < 0 || ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) != 0 ||
      ::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(socket, kMaxConnections) != 0) {
    const std::string cause = last_system_error();
    ::close(socket);
    throw Error(fmt::format("cannot serve HTTP on {}: {}", text, cause));
  }
  return socket;
}

absl::string_view header(MHD_Connection* connection, const char* name) {
  return absl::NullSafeStringView(MHD_lookup_connection_value(connection, MHD_HEADER_KIND, name));
}

int socket_of(MHD_Connection* connection) {
  return MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
}

std::uint32_t peer_of(MHD_Connection* connection) {
  const sockaddr* const peer = MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CLIENT_ADDRESS)->client_addr;
  return reinterpret_cast<const sockaddr_in*>(peer)->sin_addr.s_addr;
}

std::uint64_t declared_length(MHD_Connection* connection) {
  std::uint64_t length = 0;
  return absl::SimpleAtoi(header(connection, "Content-Length"), &length) ? length : 0;
}

HttpQuery query_of(MHD_Connection* connection) {
  const auto collect = [](void* query, MHD_ValueKind /*kind*/, const char* key, std::size_t key_size, const char* value,
                          std::size_t value_size) {
    static_cast<HttpQuery*>(query)->emplace_back(std::string_view(key, key_size), std::string_view(value, value_size));
    return MHD_YES;
  };
  HttpQuery query;
  MHD_get_connection_values_n(connection, MHD_GET_ARGUMENT_KIND, collect, &query);
  std::erase_if(query, [](const auto& parameter) { return parameter.first.empty(); });
  return query;
}

/// A request's target may be a whole URL, as when it comes through a proxy.
std::string_view path_of(std::string_view target) {
  for (const absl::string_view scheme : {"http://", "https://"}) {
    if (absl::StartsWithIgnoreCase({target.data(), target.size()}, scheme)) {
      const std::size_t path = target.find('/', scheme.size());
      return path == std::string_view::npos ? "/" : target.substr(path);
    }
  }
  return target;
}

/// Empty if the header has none.
std::string token_in(absl::string_view credentials) {
  const absl::string_view scheme = "Bearer ";
  return std::string(absl::StartsWithIgnoreCase(credentials, scheme)
                         ? absl::StripAsciiWhitespace(credentials.substr(scheme.size()))
                         : "");
}

HttpResponse too_large(const Exchange& call) {
  return HttpResponse::error(http_status::kTooLarge,
                             fmt::format("the body is over the limit of {} bytes", call.most_body_bytes));
}

HttpResponse answer(const Exchange& call) {
  if (call.refusal) {
    return *call.refusal;
  }
  return response_of([&call] {
    if (call.signature && !call.signature->covers(call.request.body)) {
      return HttpResponse::error(http_status::kUnauthorized, "the body is not the one that was signed");
    }
    // The token may be revoked while the body is on its way, or while a read waits.
    call.request.check_token();
    HttpResponse response = call.route->handle(call.request);
    if (call.role == TokenRole::kRead) {
      call.request.check_token();
    }
    return response;
  });
}

MHD_Result send(MHD_Connection* connection, Exchange& call, HttpResponse answer) {
  HttpResponse& response = call.response = std::move(answer);
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> out(
      MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_PERSISTENT),
      &MHD_destroy_response);
  MHD_add_response_header(out.get(), "Content-Type", response.content_type.c_str());
  MHD_add_response_header(out.get(), "Cache-Control", "no-store");
  MHD_add_response_header(out.get(), kOwnAnswerHeader, call.receiver.to_string().c_str());
  MHD_add_response_header(out.get(), "X-Content-Type-Options", "nosniff");
  if (response.content_type.starts_with("text/html")) {
    MHD_add_response_header(out.get(), "Content-Security-Policy",
                            "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'");
  }
  if (response.status == http_status::kUnauthorized) {
    MHD_add_response_header(out.get(), "WWW-Authenticate", "Bearer");
  }
  if (response.status == http_status::kWrongMethod) {
    MHD_add_response_header(out.get(), "Allow", call.route->method == Method::kPost ? "POST" : "GET, HEAD");
  }
  if (call.signature) {
    MHD_add_response_header(out.get(), kAnswerSignatureHeader,
                            call.signature->of_answer(response.status, response.body).c_str());
  }
  return MHD_queue_response(connection, response.status, out.get());
}

/// A new call needs the highest role unless it only reads.
TokenRole role_for(std::string_view path, Method method) {
  if (method == Method::kGet || path == kReadPath) {
    return TokenRole::kRead;
  }
  return path == "/v1/publish" ? TokenRole::kPublish : TokenRole::kOperate;
}

/// For a caller that may use this node at all. `route` is null if there is none.
std::optional<HttpResponse> refusal_of(MHD_Connection* connection, const HttpRoute* route, std::string_view path,
                                       std::string_view method, const Caller& caller) {
  if (route == nullptr) {
    return HttpResponse::error(http_status::kNotFound, fmt::format("no call {} here", quote(path)));
  }
  if (const bool post = route->method == Method::kPost; post ? method != "POST" : method != "GET" && method != "HEAD") {
    return HttpResponse::error(http_status::kWrongMethod, fmt::format("{} takes {}", path, post ? "POST" : "GET"));
  }
  if (const TokenRole needed = role_for(path, route->method); caller.role < needed) {
    return HttpResponse::error(http_status::kForbidden, fmt::format("{} needs the role {}, and the token '{}' has {}",
                                                                    path, kTokenRoleNames.at(raw(needed)), caller.name,
                                                                    kTokenRoleNames.at(raw(caller.role))));
  }
  // Clients and gateways take either header as leave to repeat a call. See journal/idempotency-keys.md.
  for (const char* name : {"Idempotency-Key", "X-Idempotency-Key"}) {
    if (role_for(path, route->method) != TokenRole::kRead &&
        MHD_lookup_connection_value(connection, MHD_HEADER_KIND, name) != nullptr) {
      return HttpResponse::error(
          http_status::kMalformed,
          fmt::format("refused, and never applied: nodes keep no {}, so a repeat would take effect twice; leave the "
                      "header out, and repeat only a call that was refused",
                      name));
    }
  }
  return std::nullopt;
}

/// What the daemon is started with. On loopback that is nothing.
class ServerTls {
 public:
  ServerTls(const NodeSpec& node, const ClusterKey& key) {
    if (uses_tls(node.http)) {
      certificate_ = Certificate::issue(key, {HostPort::parse(node.http).host, HostPort::parse(node.address).host});
    }
  }

  [[nodiscard]] unsigned flags() const { return certificate_ ? MHD_USE_TLS : MHD_NO_FLAG; }

  std::vector<MHD_OptionItem> options() {
    if (!certificate_) {
      return {{MHD_OPTION_END}};
    }
    return {{MHD_OPTION_HTTPS_MEM_CERT, 0, certificate_->text.data()},
            {MHD_OPTION_HTTPS_MEM_KEY, 0, certificate_->private_key.data()},
            {MHD_OPTION_HTTPS_PRIORITIES, 0, versions_.data()},
            {MHD_OPTION_END}};
  }

 private:
  std::optional<Certificate> certificate_;
  std::string versions_ = "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2";
};

}  // namespace

class HttpServer::Daemon {
 public:
  Daemon(int socket, const Settings& settings, NodeName self, const Tokens& tokens, HttpRoutes routes)
      : tokens_(&tokens),
        keys_{.key = settings.cluster.key, .other_key = settings.cluster.other_key},
        self_(self),
        routes_(std::move(routes)),
        tls_(self.in(settings.cluster), settings.cluster.key),
        daemon_(
            MHD_start_daemon(MHD_USE_THREAD_PER_CONNECTION | MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC | tls_.flags(),
                             0, nullptr, nullptr, &on_data, this,                                      //
                             MHD_OPTION_LISTEN_SOCKET, socket,                                         //
                             MHD_OPTION_CONNECTION_LIMIT, kSocketsPerConnection * connection_limit(),  //
                             MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds,                              //
                             MHD_OPTION_CONNECTION_MEMORY_LIMIT, kConnectionMemory,                    //
                             MHD_OPTION_NOTIFY_CONNECTION, &on_connection, this,                       //
                             MHD_OPTION_ARRAY, tls_.options().data(),                                  //
                             MHD_OPTION_NOTIFY_COMPLETED, &on_end, this, MHD_OPTION_END),
            &MHD_stop_daemon) {
    if (!daemon_) {
      throw Error("cannot start the HTTP server. The node has run out of memory, threads or files, or TLS was refused");
    }
  }

  void drain() {
    std::unique_lock lock(mutex_);
    idle_.wait_for(lock, kDrainLimit, [this] { return calls_ == 0; });
  }

 private:
  /// Called once with the headers, once for each part of the body, and once more at its end.
  static MHD_Result on_data(void* self, MHD_Connection* connection, const char* target, const char* method,
                            const char* /*version*/, const char* part, std::size_t* part_size, void** state) noexcept
      try {
    auto* call = static_cast<Exchange*>(*state);
    if (call == nullptr) {
      *state = call = static_cast<Daemon*>(self)->begin(connection, path_of(target), method).release();
      // A small body is read even after a refusal, so that the connection stays usable. So is one a little over the
      // limit, because a client that is still sending would see a reset instead of the answer.
      const std::uint64_t length = declared_length(connection);
      const bool waits_for_leave = !header(connection, "Expect").empty();
      return length > (waits_for_leave ? 1 : 64) * call->most_body_bytes ? send(connection, *call, too_large(*call))
                                                                         : MHD_YES;
    }
    if (*part_size == 0) {
      return send(connection, *call, static_cast<Daemon*>(self)->if_room(*call, answer(*call)));
    }
    if (!call->refusal && call->request.body.size() + *part_size > call->most_body_bytes) {
      call->refusal = too_large(*call);
    }
    if (!call->refusal && call->route->method == Method::kPost) {
      static_cast<Daemon*>(self)->take_part(connection, *call, {part, *part_size});
    }
    *part_size = 0;
    return MHD_YES;
  } catch (const std::exception&) {
    return MHD_NO;
  }

  static void on_connection(void* self, MHD_Connection* connection, void** /*state*/,
                            MHD_ConnectionNotificationCode event) {
    Connections& connections = static_cast<Daemon*>(self)->connections_;
    if (event == MHD_CONNECTION_NOTIFY_STARTED) {
      connections.opened(socket_of(connection), peer_of(connection));
    } else {
      connections.closed(socket_of(connection));
    }
  }

  static void on_end(void* self, MHD_Connection* connection, void** state, MHD_RequestTerminationCode /*why*/) {
    if (const std::unique_ptr<Exchange> call{static_cast<Exchange*>(std::exchange(*state, nullptr))}) {
      static_cast<Daemon*>(self)->give_back_room(*call);
      static_cast<Daemon*>(self)->count(-1);
      if (call->signature) {
        MHD_set_connection_option(connection, MHD_CONNECTION_OPTION_TIMEOUT, kIdleSecondsOfNode);
      }
    }
  }

  /// Nodes read promptly, and other calls have had their effect, so only a client's reads are refused.
  HttpResponse if_room(Exchange& call, HttpResponse response) {
    std::string().swap(call.request.body);
    give_back_room(call);
    const std::size_t bytes = response.body.size();
    if (bytes <= kShortAnswerBytes || call.refusal || call.signature || call.role != TokenRole::kRead) {
      return response;
    }
    return take_room(call, bytes).value_or(std::move(response));
  }

  /// Returns the refusal, if there is no room.
  std::optional<HttpResponse> take_room(Exchange& call, std::size_t bytes) {
    const std::scoped_lock lock(mutex_);
    std::size_t& own = unread_by_token_[call.token];
    if (own >= kSureBytesOfToken && unread_bytes_ + bytes > kMaxUnreadBytes) {
      return HttpResponse::error(
          http_status::kUnavailable,
          fmt::format("refused: other calls' large bodies and unread answers take {} MiB", unread_bytes_ >> 20U));
    }
    own += bytes;
    unread_bytes_ += bytes;
    call.unread_bytes += bytes;
    return std::nullopt;
  }

  void give_back_room(Exchange& call) {
    if (const std::size_t bytes = std::exchange(call.unread_bytes, 0); bytes > 0) {
      const std::scoped_lock lock(mutex_);
      unread_bytes_ -= bytes;
      unread_by_token_[call.token] -= bytes;
      if (unread_by_token_[call.token] == 0) {
        unread_by_token_.erase(call.token);
      }
    }
  }

  void take_part(MHD_Connection* connection, Exchange& call, std::string_view part) {
    std::string& body = call.request.body;
    const std::size_t size = body.size() + part.size();
    const std::uint64_t length = header(connection, "Transfer-Encoding").empty() ? declared_length(connection) : 0;
    if (!call.signature && size > call.unread_bytes && std::max(length, size) > kShortAnswerBytes) {
      // A body in chunks takes its room as it grows.
      const std::size_t room = std::min<std::size_t>(length >= size ? length : 2 * size, call.most_body_bytes);
      if (call.refusal = take_room(call, room - call.unread_bytes); call.refusal) {
        call.route->on_turned_away();
        return;
      }
      body.reserve(call.unread_bytes);
    }
    body.append(part);
  }

  std::unique_ptr<Exchange> begin(MHD_Connection* connection, std::string_view path, std::string_view method) {
    count(+1);
    MHD_set_connection_option(connection, MHD_CONNECTION_OPTION_TIMEOUT, kIdleSeconds);
    auto call = std::make_unique<Exchange>();
    call->receiver = self_;
    const auto route = routes_.find(path);
    const bool needs_token = path.starts_with("/v1/");
    const absl::string_view credentials = header(connection, "Authorization");
    call->request.query = query_of(connection);
    call->signature =
        CallSignature::verify(keys_, {self_, method, path, call->request.query}, std::string(credentials));
    call->route = route == routes_.end() ? nullptr : &route->second;
    // Scrapes go on meanwhile, as if they had no token.
    const bool is_closed = !tokens_->is_open();
    const std::string token = call->signature ? "" : token_in(credentials);
    const std::optional<Caller> caller =
        call->signature ? Caller{std::string(kKeyHolder), TokenRole::kOperate} : bearer_of(token);
    call->request.caller = caller.value_or(Caller{}).name;
    call->request.role = kTokenRoleNames.at(raw(caller.value_or(Caller{}).role));
    if (call->signature && !replays_.admit(call->signature->nonce())) {
      call->refusal = HttpResponse::json(
          {{"error", "the call is a repeat, or is for another run of this node"}, {"run", replays_.run()}},
          http_status::kUnauthorized);
    } else if (!caller && is_closed && needs_token && !credentials.empty() && !path.starts_with("/v1/peer/")) {
      call->refusal =
          HttpResponse::json({{"error", "refused: this node takes no token until it has caught up with two witnesses"},
                              {kTokensClosed, true}},
                             http_status::kUnavailable);
    } else if (!caller && (needs_token || (path == "/metrics" && !credentials.empty() && !is_closed))) {
      const HttpError error = refuse_token(socket_of(connection));
      call->refusal = HttpResponse::error(error.status(), error.what());
    } else if (path.starts_with("/v1/peer/") && !call->signature) {
      call->refusal = HttpResponse::error(http_status::kUnauthorized, "only the cluster's nodes can make this call");
    } else if (needs_token && !connections_.trust(socket_of(connection), token)) {
      call->refusal = HttpResponse::error(http_status::kUnavailable,
                                          fmt::format("refused: {} connections are already open", connection_limit()));
      if (route != routes_.end()) {
        route->second.on_turned_away();
      }
    } else if (call->refusal = refusal_of(connection, call->route, path, method, caller.value_or(Caller{}));
               !call->refusal) {
      admit(connection, *call, path, needs_token ? token : "");
    }
    return call;
  }

  void admit(MHD_Connection* connection, Exchange& call, std::string_view path, const std::string& token) {
    const std::size_t most = path == kReadPath ? kMostReadBodyBytes : kMaxBodyBytes;
    call.most_body_bytes =
        call.signature ? kMaxSignedBodyBytes : std::clamp(declared_length(connection), kMaxBodyBytes, most);
    call.role = role_for(path, call.route->method);
    call.token = token;
    if (!token.empty()) {
      call.request.check_token = [this, token, role = call.role, socket = socket_of(connection)] {
        if (const std::optional<Caller> bearer = bearer_of(token); !bearer || bearer->role < role) {
          throw refuse_token(socket);
        }
      };
    }
  }

  HttpError refuse_token(int socket) {
    connections_.distrust(socket);
    return {http_status::kUnauthorized, "send a known API token as Authorization: Bearer TOKEN"};
  }

  [[nodiscard]] std::optional<Caller> bearer_of(const std::string& token) const {
    return token.empty() ? std::nullopt : tokens_->find(token);
  }

  void count(int change) {
    const std::scoped_lock lock(mutex_);
    calls_ += change;
    idle_.notify_all();
  }

  const Tokens* tokens_;
  Cluster keys_;
  NodeName self_;
  HttpRoutes routes_;
  ServerTls tls_;
  ReplayGuard replays_;
  Connections connections_{connection_limit(),
                           [this](const std::string& token) { return bearer_of(token).has_value(); }};
  std::mutex mutex_;
  std::condition_variable idle_;
  /// These three are under the mutex.
  int calls_ = 0;
  std::size_t unread_bytes_ = 0;
  std::map<std::string, std::size_t> unread_by_token_;
  /// Last, because its threads use the rest.
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon_;
};

HttpServer::HttpServer(std::string_view address) : socket_(listen_on(address)) {}

void HttpServer::serve(const Settings& settings, NodeName self, const Tokens& tokens, HttpRoutes routes) {
  call_as(self.in(settings.cluster));
  // The daemon closes its own copy of the socket.
  daemon_ = std::make_unique<Daemon>(checked(::fcntl(socket_.fd(), F_DUPFD_CLOEXEC, 0), "cannot start the HTTP server"),
                                     settings, self, tokens, std::move(routes));
}

HttpServer::~HttpServer() {
  if (daemon_) {
    daemon_->drain();
  }
}

}  // namespace tallycast::detector
