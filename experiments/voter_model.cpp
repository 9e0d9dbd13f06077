// tests/consensus/voter_model.py with every rule kept, for searches that are too large for Python. It takes the same
// arguments and counts the same states, but remembers only a 64-bit hash of each.
#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <deque>
#include <string>
#include <vector>
using namespace std;

using u8 = uint8_t;
using Seats = array<u8, 2>;
const int VACANT = -2, AWAY = -1, NONE = 255;
u8 seat(int term, int life) { return term * 16 + life + 2; }
int life_of(u8 seat) { return seat % 16 - 2; }
int count(int set) { return __builtin_popcount(set); }

struct Member {  // Sets of terms, and of members, are bit masks.
    int8_t place;
    u8 votes_in, promise;
    Seats seats;
    u8 tail, held, life, is_bad, is_sound, acked;
    bool is_seated() const { return place >= 0 ? held == seats[place] : held != NONE; }
    bool operator<(const Member& other) const { return memcmp(this, &other, sizeof other) < 0; }
};
struct Term { u8 number, journal; Seats seats; u8 is_committed; };
struct State { Member members[7]; Term won[8]; u8 terms, harms; };

int size_, places, last_term;
string moves;
bool may(char move) { return moves.find(move) != string::npos; }
#define EACH(at, set) for (int at = 0; at < size_; at++) if ((set) >> at & 1)
#define TERMS(it) for (const Term* it = s.won; it < s.won + s.terms; it++)
#define SUBSETS(it, set) for (int all_ = (set), it = all_; it >= 0; it = it ? (it - 1) & all_ : -1)
#define WHO(test) [&] { int set = 0; EACH(at, -1) { auto& it = s.members[at]; set |= bool(test) << at; } return set; }()

int voters_of(const State& s, int number) { return WHO(it.votes_in >> number & 1); }

bool are_most(const State& s, int quorum, int voters) {
    Seats latest{};
    EACH(at, quorum) for (int p = 0; p < places; p++) latest[p] = max(latest[p], s.members[at].seats[p]);
    return 2 * count(quorum & WHO(it.is_seated() && (it.place < 0 || it.held == latest[it.place]))) > count(voters);
}

template <class F> void each_seat(const State& s, int place, F visit) {
    EACH(at, -1) visit(s.members[at].seats[place]);
    TERMS(it) visit(it->seats[place]);
}

int may_be_away(const State& s, const Term& term, int voters) {
    int away = 0;
    EACH(at, voters) if (int place = s.members[at].place; place >= 0)
        each_seat(s, place, [&](u8 it) { away |= (life_of(it) < 0 && it >= term.seats[place]) << at; });
    return away;
}

int doubters(const State& s, int voters, int skipped) {
    int found = 0;
    EACH(gone, skipped) {
        int place = s.members[gone].place, mark = -1;
        each_seat(s, place, [&](u8 it) { if (life_of(it) == AWAY) mark = max<int>(mark, it); });
        found |= WHO(it.is_sound && it.seats[place] > mark);
    }
    return found & voters & ~skipped;
}

bool could_win(const State& s, const Term& term, int refusing) {
    int voters = voters_of(s, term.number), bad = voters & WHO(it.is_bad);
    SUBSETS(it, voters & ~refusing) if (count(it) == count(voters) / 2 + 1 && are_most(s, it, voters)) return true;
    SUBSETS(skipped, may_be_away(s, term, voters)) {
        int harmed = bad | doubters(s, voters, skipped) | (refusing & voters & ~skipped);
        if (2 * max(count(skipped), count(harmed)) < count(voters)) return true;
    }
    return false;
}

const char* violation(const State& s) {
    const char *lost = "a committed batch is lost", *reused = "a term is used again";
    const Term* last = s.won + s.terms - 1;
    int committed = 0;
    TERMS(it) if (it->is_committed) committed = max<int>(committed, it->number);
    if (s.terms > 1 && last->number <= last[-1].number) return reused;
    TERMS(it) if (it->number > committed && !(it->journal >> committed & 1)) return lost;
    int latest = voters_of(s, last->number), knowing = WHO(it.promise >= last->number);
    int able = latest & WHO(it.is_seated() && it.promise == last->number && it.tail == last->number);
    TERMS(term) {
        int better = WHO(it.tail > term->number);
        if (!(term->journal >> committed & 1)) {
            if (could_win(s, *term, better)) return lost;
            continue;
        }
        SUBSETS(it, able) if (count(it) == count(latest) / 2 + 1 && could_win(s, *term, better | it)) return lost;
        if (term != last && could_win(s, *term, better | knowing)) return reused;
    }
    return nullptr;
}

vector<uint64_t> seen(1 << 16);
size_t states;
deque<State> waiting;

bool remember(uint64_t key) {
    size_t at = key;
    while (seen[at &= seen.size() - 1] && seen[at] != key) at++;
    return !seen[at] && (seen[at] = key);
}

void reach(State s) {
    for (int number = 1; number <= last_term; number++) if (int acked = WHO(it.acked >> number & 1)) {
        Term* term = find_if(s.won, s.won + s.terms, [&](Term it) { return it.number == number; });
        if ((term->is_committed |= 2 * count(acked) > count(voters_of(s, number))))
            EACH(at, acked) s.members[at].acked ^= 1 << number;
    }
    sort(s.members, s.members + size_);
    if (!remember(hash<string_view>()({(char*)&s, sizeof s}))) return;
    waiting.push_back(s);
    if (++states > seen.size() / 4 * 3) {
        vector<uint64_t> old(2 * seen.size());
        old.swap(seen);
        for (uint64_t key : old) if (key) remember(key);
    }
}

u8 left(const State& s, int place, u8 old, int number) {
    if (life_of(old) > 0) return seat(number, VACANT);
    if (life_of(old) == VACANT) TERMS(it) if (it->is_committed && it->seats[place] == old) return seat(old / 16, AWAY);
    return old;
}

template <class F> void seatings(const State& s, int voted, int number, F visit) {
    u8 choices[2][24] = {};
    int counts[2] = {places < 1, places < 2};
    EACH(own, -1) if (int place = s.members[own].place; place >= 0) {
        u8 least = 0, *list = choices[place], life = s.members[own].life;
        EACH(at, voted) least = max(least, s.members[at].seats[place]);
        auto add = [&](u8 it) { if (it >= least && !memchr(list, it, counts[place])) list[counts[place]++] = it; };
        EACH(at, -1) if (s.members[at].promise <= number) {
            u8 heard = max(least, s.members[at].seats[place]);
            add(life_of(heard) == life ? heard : seat(number, life));
            if (!(voted >> own & 1)) add(heard), add(left(s, place, heard, number));
        }
    }
    for (int a = 0; a < counts[0]; a++) for (int b = 0; b < counts[1]; b++) visit(Seats{choices[0][a], choices[1][b]});
}

Member promised(Member it, int number, Seats seats) { return it.promise = number, it.seats = seats, it; }

Member synced(Member it, const Term& term) {
    it.tail = term.number;
    u8 own = it.place >= 0 ? term.seats[it.place] : seat(1, it.life);
    if (life_of(own) == it.life && term.number >= it.life)
        it.acked |= it.votes_in & 1 << term.number, it.is_sound = true, it.held = own, it.is_bad = false;
    return it;
}

void move_member(const State& s, int at) {
    Member it = s.members[at];
    auto become = [&](Member changed, int harms = 0) {
        if (!harms && !memcmp(&changed, &s.members[at], sizeof changed)) return;
        State next = s;
        next.members[at] = changed, next.harms += harms;
        reach(next);
    };
    TERMS(term) if (term->number >= it.promise) {
        Member following = promised(it, term->number, term->seats);
        if (may('f')) become(following);
        become(synced(following, *term));
    }
    if (may('l')) for (int number = it.promise + 1; number <= last_term; number++)
        seatings(s, 1 << at, number, [&](Seats seats) { become(promised(it, number, seats)); });
    if (s.harms) return;
    it.life = max(it.life, s.won[s.terms - 1].number) + 1, it.held = NONE, it.is_bad = it.is_sound = true;
    if (may('e')) {
        Member empty = promised(it, 0, {});
        fill_n(empty.seats.begin(), places, seat(0, 0));
        empty.tail = empty.is_sound = 0;
        become(empty, 1);
    }
    if (may('o')) TERMS(term) if (term->number <= it.promise)
        for (int tail = term->number, tails = 0; tail && tails < 2; tail--) if (term->journal >> tail & 1)
            it.tail = tail, tails++, become(promised(it, term->number, term->seats), 1);
}

void elect(const State& s, const Term& parent) {
    int voters = voters_of(s, parent.number), absent = WHO(it.place >= 0 && life_of(parent.seats[it.place]) < 0);
    bool is_sitting = parent.is_committed, is_covered = 2 * count(voters & WHO(it.is_bad)) < count(voters);
    TERMS(it) if ((it->journal ^ 1 << it->number) == parent.journal) is_sitting &= voters_of(s, it->number) == voters;
    vector<int> next_voters{voters};
    if (may('s') && is_sitting) EACH(at, -1)
        if (int changed = voters ^ 1 << at; 2 * count(changed & ~absent) > count(changed)) next_voters.push_back(changed);
    int candidates = WHO(it.tail == parent.number), away = may_be_away(s, parent, voters);
    SUBSETS(quorum, voters & WHO(it.tail <= parent.number)) {
        int skipped = voters & ~quorum, highest = 0;
        if (!(quorum & candidates) || 2 * count(skipped) >= count(voters)) continue;
        if (!are_most(s, quorum, voters) && (!is_covered || skipped & ~away || doubters(s, voters, skipped))) continue;
        EACH(at, quorum) highest = max<int>(highest, s.members[at].promise);
        for (u8 number = highest + 1; number <= last_term; number++) seatings(s, quorum, number, [&](Seats seats) {
            for (int following : next_voters) {
                State next = s;
                EACH(at, quorum) next.members[at] = promised(s.members[at], number, seats);
                EACH(at, following) next.members[at].votes_in |= 1 << number;
                next.won[next.terms++] = {number, u8(parent.journal | 1 << number), seats, false};
                reach(next);
            }
        });
    }
}

State start(string kinds, string past) {
    State s{};
    u8 now = seat(1, 1);
    for (char letter : "n" + past) {
        u8 number = ++s.terms;
        now = letter == 'v' ? seat(number, VACANT) : letter == 'a' ? seat(now / 16, AWAY) : now;
        s.won[number - 1] = {number, u8((2 << number) - 2), {}, true};
        fill_n(s.won[number - 1].seats.begin(), places, now);
    }
    sort(kinds.begin(), kinds.end());
    EACH(at, -1) {
        Term last = s.won[s.terms - 1], known = kinds[at] == 'a' && life_of(now) < 0 ? s.won[0] : last;
        s.members[at] = {int8_t(kinds[at] == 'a' ? at : -1), u8(kinds[at] == 'l' ? 0 : last.journal),
                         known.number, known.seats, known.number, seat(1, 1), 1, false, true, 0};
    }
    return s;
}

int main(int, char** arguments) {
    string kinds = arguments[1], past = arguments[2];
    size_ = kinds.size(), places = std::count(kinds.begin(), kinds.end(), 'a'), moves = arguments[4];
    last_term = 1 + past.size() + stoi(arguments[3]);
    if (size_ > 7 || places > 2 || last_term > 7) return puts("at most seven members, two away and seven terms"), 2;
    for (reach(start(kinds, past)); !waiting.empty();) {
        State s = waiting.back();
        waiting.pop_back();
        if (auto wrong = violation(s)) return printf("%zu states\n%s\n", states, wrong), 1;
        EACH(at, -1) if (!at || s.members[at - 1] < s.members[at]) move_member(s, at);
        if (s.won[s.terms - 1].number < last_term) TERMS(parent) elect(s, *parent);
    }
    printf("%zu states\nnone is wrong\n", states);
}
