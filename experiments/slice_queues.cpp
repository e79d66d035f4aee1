// The workers of slice_model.py: links, event loops, leaders and followers, advanced in ticks of 1 ms.
// A connection carries one frame at a time. Each direction of a link is shared equally by its busy connections.
// A frame between two sites uses their uplinks instead of the workers' links.
// Each lane has its own connections and event loops.
#include <algorithm>
#include <deque>
#include <queue>
#include <random>
#include <utility>
#include <vector>
using namespace std;

constexpr double TICK = 1e-3;
constexpr int POLL_TICKS = 2000;
enum { REPLY = 0, REQUEST = 1, SHARES = 2, SEEDS = 4, PADS = 8 };
struct Options {
    double size, quorum, seed_count, step_count, request_window, frames_per_missed_step, delay_ticks;
    double receive_seconds, send_seconds, start_seconds, replay_factor, site_size, seeds_departed_workers, lane_count;
    double first_standby_step, spare_count, loop_core_count;
} options;
struct Step { double reply_bytes, dealt_bytes, apply_seconds, seed_seconds, reply_seconds, leader_seconds; };
struct Frame { int run; float bytes; short sender, receiver, step; char flags, pending_links, lane; };
template <class T> struct Entry {
    double key; T value;
    bool operator<(const Entry &other) const { return key > other.key; }
};
template <class T> using Heap = priority_queue<Entry<T>>;
struct Link { double rate, served = 0, total_bytes = 0; Heap<int> connections; };
struct Site { Link up, down; };
struct Loop {
    double credit = 0, frame_count = 0;
    deque<Frame> inbox;
    Heap<int> queue;
    vector<int> computing_runs;
};
struct Worker {
    Link up, down;
    double slowness, seeded_count = 0, explicit_count = 0, busy_seconds = 0;
    bool is_paused = false, is_down = false, has_departed = false;
    vector<Loop> loops;
};
struct Follower {
    double arrival = 0;
    short step = -1, dealt_count = 0, requested = -1, replied = -1, known_reply = -1, known_request = 0;
    bool is_started = false, is_queued = false, has_result = false, is_standby = false;
};
struct Run {
    int leader, lane, step = 0;
    double compute_seconds = 0;
    bool is_cancelled = false;
    vector<Follower> followers;
    vector<bool> is_seeded;
    vector<int> replies, standby;
    pair<int, int> polled_state;
};
int group_size, step_count;
long tick;
double sent_bytes;
vector<Step> steps;
vector<Worker> workers;
vector<Site> sites;
vector<Run> runs;
vector<vector<Frame>> connections, delayed_frames;
vector<int> events;  // Triples: worker, run, -1 for a result; worker, epoch, dealer for pads.
mt19937 generator;

void start_frame(int index) {
    Frame &frame = connections[index].front();
    int from = frame.sender / int(options.site_size), to = frame.receiver / int(options.site_size);
    for (Link *link : {from == to ? &workers[frame.sender].up : &sites[from].up,
                       from == to ? &workers[frame.receiver].down : &sites[to].down})
        link->connections.push({link->served + frame.bytes, index});
}

void send_frame(int sender, int receiver, int run, int step, int flags, double bytes, int lane = 0) {
    if (flags != PADS) lane = runs[run].lane;
    if (workers[receiver].is_down) return;
    Frame frame{run, float(bytes + 100), short(sender), short(receiver), short(step), char(flags), 2, char(lane)};
    int index = (lane * group_size + sender) * group_size + receiver;
    sent_bytes += bytes;
    connections[index].push_back(frame);
    if (connections[index].size() == 1) start_frame(index);
}

void serve_link(Link &link) {
    for (double bytes = link.rate * TICK; !link.connections.empty();) {
        auto [end, index] = link.connections.top();
        double needed = (end - link.served) * link.connections.size();
        if (needed > bytes) { link.served += bytes / link.connections.size(), link.total_bytes += bytes; return; }
        bytes -= needed, link.total_bytes += needed, link.served = end;
        link.connections.pop();
        auto &frames = connections[index];
        if (--frames.front().pending_links) continue;
        delayed_frames[tick % delayed_frames.size()].push_back(frames.front());
        frames.erase(frames.begin());
        if (!frames.empty()) start_frame(index);
    }
}

// As Follower.count_missed_steps, with -1 for None.
int count_missed_steps(Run &run, Follower &follower) {
    if (!follower.is_started || follower.has_result || run.is_cancelled) return -1;
    if (follower.dealt_count == step_count) return 0;
    if (follower.step < follower.dealt_count) return follower.dealt_count - follower.step;
    return follower.replied < follower.requested && follower.requested <= follower.step ? 0 : -1;
}

// As StepOrder.compute_rank.
double compute_rank(int id, int position, int missed_count) {
    return runs[id].followers[position].arrival + options.frames_per_missed_step * missed_count;
}

void schedule_follower(int position, int id) {
    Follower &follower = runs[id].followers[position];
    int count = count_missed_steps(runs[id], follower);
    if (follower.is_queued || count < 0) return;
    follower.is_queued = true;
    workers[position].loops[runs[id].lane].queue.push({compute_rank(id, position, count), id});
}

double advance_follower(int position, int id) {
    Run &run = runs[id];
    Follower &follower = run.followers[position];
    if (follower.dealt_count == step_count) {
        follower.has_result = true;
        events.insert(events.end(), {position, id, -1});
        return steps.back().apply_seconds;
    }
    double seconds = 0;
    if (int step = follower.step; step < follower.dealt_count) {
        seconds = step < 0 ? options.start_seconds
                           : steps[step].apply_seconds + run.is_seeded[step * group_size + position] * steps[step].seed_seconds;
        if (++follower.step < follower.dealt_count) return seconds * options.replay_factor;
    }
    if (count_missed_steps(run, follower)) return seconds;
    follower.replied = follower.step;
    send_frame(position, run.leader, id, follower.step, REPLY, steps[follower.step].reply_bytes);
    return seconds + steps[follower.step].reply_seconds;
}

void advance_leader(int id) {
    Run &run = runs[id];
    vector<int> ranks(group_size), latest_first;
    for (int position = 0; position < group_size; position++) ranks[position] = run.followers[position].known_reply;
    for (int index = 0; index < int(run.replies.size()); index++) ranks[run.replies[index]] = step_count + group_size - index;
    for (int position = 0; position < group_size; position++)
        if ((workers[position].has_departed && !options.seeds_departed_workers) || run.followers[position].is_standby) ranks[position] = 1 << 20;
    for (int offset = 1; offset < group_size; offset++) latest_first.push_back((run.leader + offset) % group_size);
    stable_sort(latest_first.begin(), latest_first.end(), [&](int a, int b) { return ranks[a] < ranks[b]; });
    int step = run.step++;
    run.replies.clear();
    for (int index = 0; index < options.seed_count; index++) run.is_seeded[step * group_size + latest_first[index]] = true;
    for (int offset = 1; offset <= group_size; offset++) {
        int position = (run.leader + offset) % group_size, flags = run.is_seeded[step * group_size + position] ? SEEDS : SHARES;
        Follower &follower = run.followers[position];
        if (follower.is_standby && run.step < step_count) continue;
        if (follower.known_reply >= run.step - options.request_window) flags |= REQUEST, follower.known_request = run.step;
        send_frame(run.leader, position, id, step, flags, flags & SHARES ? steps[step].dealt_bytes : 0);
    }
    if (run.step != options.first_standby_step) return;
    erase_if(latest_first, [&](int each) { return run.followers[each].known_reply < step - options.request_window; });
    latest_first.resize(max(latest_first.size() + 1 - options.quorum - options.spare_count, 0.0));
    for (int position : run.standby = latest_first) run.followers[position].is_standby = true;
}

// As StandbyLeader.activate_followers.
void activate_followers(int id) {
    Run &run = runs[id];
    auto previous_state = exchange(run.polled_state, {run.step, run.replies.size()});
    int missing_count = options.quorum - run.replies.size();
    if (run.polled_state != previous_state || missing_count <= 0 || missing_count > int(run.standby.size())) return;
    for (int count = missing_count + options.spare_count; count-- && !run.standby.empty(); run.standby.pop_back()) {
        int position = run.standby.back();
        for (int step = options.first_standby_step; step < run.step; step++)
            send_frame(run.leader, position, id, step, SHARES, steps[step].dealt_bytes);
        send_frame(run.leader, position, id, run.step, REQUEST, 0);
        run.followers[position].is_standby = false, run.followers[position].known_request = run.step;
    }
}

void receive_frame(Worker &worker, Frame frame) {
    if (frame.flags == PADS) { events.insert(events.end(), {frame.receiver, frame.run, frame.sender}); return; }
    Run &run = runs[frame.run];
    if (run.is_cancelled) return;
    if (frame.flags != REPLY) {
        Follower &follower = run.followers[frame.receiver];
        follower.arrival = ++worker.loops[run.lane].frame_count;
        worker.seeded_count += bool(frame.flags & SEEDS), worker.explicit_count += bool(frame.flags & SHARES);
        if (frame.flags != REQUEST) follower.dealt_count = frame.step + 1;
        if (frame.flags & REQUEST) follower.requested = frame.step + (frame.flags != REQUEST);
        return schedule_follower(frame.receiver, frame.run);
    }
    Follower &follower = run.followers[frame.sender];
    follower.known_reply = frame.step;
    if (frame.step == run.step) {
        run.replies.push_back(frame.sender);
        if (run.replies.size() != options.quorum) return;
        run.compute_seconds = steps[run.step].leader_seconds * worker.slowness;
        worker.loops[run.lane].computing_runs.push_back(frame.run);
    } else if (run.step < step_count && follower.known_request < run.step) {
        follower.known_request = run.step;
        send_frame(run.leader, frame.sender, frame.run, run.step, REQUEST, 0);
    }
}

// Return the CPU time of the event loop's next task, or 0 if it has none.
double run_task(int position, Loop &loop) {
    Worker &worker = workers[position];
    if (!loop.inbox.empty()) {
        receive_frame(worker, loop.inbox.front());
        loop.inbox.pop_front();
        return options.receive_seconds;
    }
    for (int id : loop.computing_runs)
        if (runs[id].compute_seconds <= 0) {
            erase(loop.computing_runs, id);
            advance_leader(id);
            return options.send_seconds;
        }
    double seconds = 0;
    while (!seconds && !loop.queue.empty()) {
        auto [rank, id] = loop.queue.top();
        loop.queue.pop();
        int count = count_missed_steps(runs[id], runs[id].followers[position]);
        if (count >= 0 && compute_rank(id, position, count) <= rank) seconds = advance_follower(position, id);
        runs[id].followers[position].is_queued = false;
        schedule_follower(position, id);
    }
    return seconds;
}

extern "C" {
void configure_model(Options *values, Step *step_values, double *worker_values) {
    options = *values, group_size = options.size, step_count = options.step_count;
    steps.assign(step_values, step_values + step_count);
    workers.resize(group_size), delayed_frames.resize(options.delay_ticks + 1);
    connections.resize(options.lane_count * group_size * group_size);
    for (Worker &worker : workers) worker.loops.resize(options.lane_count);
    sites.resize(group_size / options.site_size);
    for (Worker &worker : workers)
        worker.up.rate = *worker_values++, worker.down.rate = *worker_values++, worker.slowness = *worker_values++;
}

int start_run(int leader, int lane) {
    runs.push_back({.leader = leader, .lane = lane, .followers = vector<Follower>(group_size),
                    .is_seeded = vector<bool>(group_size * step_count)});
    for (Follower &follower : runs.back().followers) follower.requested = 0;
    return runs.size() - 1;
}

void start_follower(int position, int id) {
    runs[id].followers[position].is_started = true;
    runs[id].followers[position].arrival = ++workers[position].loops[runs[id].lane].frame_count;
    schedule_follower(position, id);
}

// A resumed worker reads its connections one after another, in an order of its own.
void set_paused(int position, int is_paused) {
    Worker &worker = workers[position];
    if (worker.is_paused && !is_paused) {
        vector<unsigned> ranks(group_size);
        generate(ranks.begin(), ranks.end(), ref(generator));
        for (Loop &loop : worker.loops)
            ranges::stable_sort(loop.inbox, {}, [&](const Frame &frame) { return ranks[frame.sender]; });
    }
    worker.is_paused = is_paused;
}

void set_down(int position, int has_departed) { workers[position].is_down = true, workers[position].has_departed = has_departed; }
void set_uplink(int site, int kilobytes_per_second) { sites[site].up.rate = sites[site].down.rate = 1e3 * kilobytes_per_second; }
int get_uplink_megabytes(int site) { return max(sites[site].up.total_bytes, sites[site].down.total_bytes) / 1e6; }
void cancel_run(int id) { runs[id].is_cancelled = true; }
void send_pads(int dealer, int receiver, int epoch, int bytes, int lane) { send_frame(dealer, receiver, epoch, 0, PADS, bytes, lane); }
int get_step(int id) { return runs[id].step; }
int get_seeded_count(int position) { return workers[position].seeded_count; }
int get_explicit_count(int position) { return workers[position].explicit_count; }
int get_busy_milliseconds(int position) { return 1e3 * workers[position].busy_seconds; }
int get_sent_megabytes() { return sent_bytes / 1e6; }

// Return the number of integers written to `output`.
int advance_time(int tick_count, int *output) {
    events.clear();
    while (tick_count--) {
        for (Worker &worker : workers) serve_link(worker.up), serve_link(worker.down);
        for (Site &site : sites) serve_link(site.up), serve_link(site.down);
        auto &frames = delayed_frames[++tick % delayed_frames.size()];
        shuffle(frames.begin(), frames.end(), generator);
        ranges::stable_sort(frames, {}, &Frame::step);
        for (Frame frame : frames) workers[frame.receiver].loops[frame.lane].inbox.push_back(frame);
        frames.clear();
        for (int id = 0; tick % POLL_TICKS == 0 && id < int(runs.size()); id++)
            if (!runs[id].is_cancelled && runs[id].step < step_count && !workers[runs[id].leader].is_paused && !workers[runs[id].leader].is_down)
                activate_followers(id);
        for (int position = 0; position < group_size; position++) {
            Worker &worker = workers[position];
            if (worker.is_paused) continue;
            // The busy loops share the worker's cores equally.
            double busy_count = ranges::count_if(worker.loops, [](const Loop &loop) {
                return loop.credit < 0 || !loop.inbox.empty() || !loop.queue.empty();
            });
            double core_share = min(1.0, options.loop_core_count / max(busy_count, 1.0));
            for (Loop &loop : worker.loops) {
                for (int id : loop.computing_runs) runs[id].compute_seconds -= TICK;
                for (loop.credit += TICK * core_share; loop.credit > 0;) {
                    double seconds = run_task(position, loop) * worker.slowness;
                    worker.busy_seconds += seconds;
                    loop.credit = seconds ? loop.credit - seconds : 0;
                }
            }
        }
    }
    return ranges::copy(events, output).out - output;
}
}
