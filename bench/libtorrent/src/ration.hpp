// Keeps a storm from asking an origin for the same piece many times. The first host to ask gets it. Any
// other is told, once and for a moment, that the origin lacks it (BEP 54), and so turns to its peers.
#pragma once
#include <libtorrent/extensions.hpp>
#include <libtorrent/peer_connection_handle.hpp>

#include <atomic>
#include <deque>

// All of it runs on libtorrent's network thread.
class Ration final : public lt::torrent_plugin {
 public:
  Ration(int pieces, lt::milliseconds moment) : first_(pieces), moment_(moment) {}

  std::shared_ptr<lt::peer_plugin> new_connection(lt::peer_connection_handle const& link) override {
    return hosts_.emplace_back(std::make_shared<Host>(*this, link));
  }

  // Call this often: it ends the moments that are over.
  void offer_again() {
    for (; !hidden_.empty() && hidden_.front().until <= lt::clock_type::now(); hidden_.pop_front()) {
      auto [host, piece, until] = hidden_.front();
      host->states[piece] = kOfferedAgain;
      if (host->link.native_handle() == nullptr || host->link.has_piece(lt::piece_index_t(piece))) continue;
      host->send({kHave}, {piece});
      host->send({kUnchoke}, {});  // makes the host pick requests now
    }
  }

 private:
  enum Message : char { kUnchoke = 1, kHave = 4, kReject = 16, kExtended = 20, kDontHave = 7 };
  enum State : char { kOffered, kHidden, kOfferedAgain };

  struct Host final : lt::peer_plugin {
    Host(Ration& ration, lt::peer_connection_handle link) : ration(ration), link(link), states(ration.first_.size()) {}

    bool on_have(lt::piece_index_t piece) override {
      if (exists(int(piece)) && !ration.first_[int(piece)]) ration.first_[int(piece)] = this;
      return false;
    }

    bool on_request(lt::peer_request const& r) override {
      int const piece = int(r.piece);
      on_have(r.piece);
      if (!exists(piece) || ration.first_[piece] == this || states[piece] == kOfferedAgain) return false;
      if (std::exchange(states[piece], kHidden) == kOffered) {
        ration.hidden_.push_back({this, piece, lt::clock_type::now() + ration.moment_});
        send({kExtended, kDontHave}, {piece});
      }
      send({kReject}, {piece, r.start, r.length});
      return true;
    }

    bool exists(int piece) const { return size_t(piece) < states.size(); }

    void send(std::string text, std::initializer_list<int> numbers) {
      auto wire = [](int n) { return std::string{char(n >> 24), char(n >> 16), char(n >> 8), char(n)}; };
      for (int number : numbers) text += wire(number);
      text = wire(text.size()) + text;
      link.send_buffer(text.data(), text.size());
    }

    Ration& ration;
    lt::peer_connection_handle link;
    std::vector<State> states;
  };

  struct Hidden {
    Host* host;
    int piece;
    lt::time_point until;
  };

  std::vector<std::shared_ptr<Host>> hosts_;
  std::vector<Host*> first_;  // for each piece, the first host to ask for it or announce it
  std::deque<Hidden> hidden_;
  lt::milliseconds const moment_;
};

// A host's side: notes that an origin has turned it away.
struct Refusals final : lt::torrent_plugin, lt::peer_plugin, std::enable_shared_from_this<Refusals> {
  std::shared_ptr<lt::peer_plugin> new_connection(lt::peer_connection_handle const&) override { return shared_from_this(); }
  bool on_reject(lt::peer_request const&) override {
    seen = true;
    return false;
  }
  std::atomic<bool> seen = false;
};
