/* The I/O threads, the queues of unsent frames, and the queue of events for the event loop.
 *
 * Each stream belongs to one I/O thread, but the caller, which is the event loop's thread, moves the frames of small
 * hops itself. Epoll is level-triggered and a stream moves one chunk per event, so streams take turns.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <openssl/err.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/param.h>
#include <unistd.h>

#include "transport.h"

#define EPOLL_BATCH_SIZE 256
/* It bounds the time that `take_events` takes from the event loop. */
#define CALLER_BATCH_SIZE 64
/* Charged for each event, so that the limit on their bytes also bounds their number. */
#define EVENT_OVERHEAD_BYTES 256
/* A thread posts its events after each batch of epoll results, or earlier at this size. */
#define POST_THRESHOLD_BYTES (1024 * 1024)
#define POLL_DELAY_MICROSECONDS_PER_STREAM 10
#define MAX_POLL_DELAY_MICROSECONDS 1500

static size_t count_event_bytes(const struct event_queue *events) {
    size_t byte_count = 0;
    struct event *event;
    STAILQ_FOREACH(event, events, link) byte_count += EVENT_OVERHEAD_BYTES + event->header_size + event->payload_size;
    return byte_count;
}

static void post_events(struct engine *engine, struct event_queue *events) {
    if (STAILQ_EMPTY(events)) return;
    size_t byte_count = count_event_bytes(events);
    pthread_mutex_lock(&engine->lock);
    bool is_first = STAILQ_EMPTY(&engine->events);
    STAILQ_CONCAT(&engine->events, events);
    engine->event_bytes += byte_count;
    pthread_mutex_unlock(&engine->lock);
    if (is_first) eventfd_write(engine->notification, 1);
}

/* If the event loop falls behind, the threads stop, and TCP's flow control slows down the peers. */
static void wait_for_capacity(struct engine *engine) {
    pthread_mutex_lock(&engine->lock);
    while (engine->event_bytes > engine->max_event_bytes && !engine->is_stopping)
        pthread_cond_wait(&engine->has_capacity, &engine->lock);
    pthread_mutex_unlock(&engine->lock);
}

void free_events(struct event_queue *events) {
    for (struct event *event; (event = STAILQ_FIRST(events)); free(event)) STAILQ_REMOVE_HEAD(events, link);
}

static bool update_epoll(int epoll, struct stream *stream, uint32_t *interest, uint32_t new_interest) {
    if (*interest == new_interest) return true;
    int operation = !*interest ? EPOLL_CTL_ADD : new_interest ? EPOLL_CTL_MOD : EPOLL_CTL_DEL;
    if (epoll_ctl(epoll, operation, stream->socket, &(struct epoll_event){new_interest, {stream}})) return false;
    *interest = new_interest;
    return true;
}

/* The caller holds `stream->lock`. */
static bool set_interests(struct stream *stream, uint32_t thread_interest, uint32_t caller_interest) {
    return update_epoll(stream->thread->epoll, stream, &stream->thread_interest, thread_interest) &&
           update_epoll(stream->thread->engine->caller_epoll, stream, &stream->caller_interest, caller_interest);
}

static bool select_reader(struct stream *stream, bool is_caller) {
    uint32_t output_interest = stream->thread_interest & EPOLLOUT;
    return set_interests(stream, output_interest | (is_caller ? 0 : EPOLLIN), is_caller ? EPOLLIN : 0);
}

/* Stop polling, and append the stream's last event. The caller holds `stream->lock`. */
static void end_stream(struct stream *stream, struct event_queue *events) {
    struct event *event = stream->end_event;
    if (!event) return;
    stream->end_event = NULL;
    set_interests(stream, 0, 0);
    event->is_end = true;
    event->header_size = strlen(stream->error);
    memcpy(event->header, stream->error, event->header_size);
    STAILQ_INSERT_TAIL(events, event, link);
}

/* Leave the rest of a write to the stream's thread. After a failure, `is_write_pending` stays set. */
static bool finish_write(struct stream *stream, enum write_result result) {
    if (result == WRITE_FAILED) return false;
    uint32_t interest = (stream->thread_interest & EPOLLIN) | (result == WRITE_INCOMPLETE ? EPOLLOUT : 0);
    return !stream->end_event || set_interests(stream, interest, stream->caller_interest);
}

/* Return the size of the events appended to `events`. */
static size_t serve_stream(struct stream *stream, uint32_t readiness, struct event_queue *events) {
    struct io_thread *thread = stream->thread;
    struct event_queue new_events = STAILQ_HEAD_INITIALIZER(new_events);
    pthread_mutex_lock(&stream->lock);
    bool is_open = stream->ssl && stream->end_event, is_reader = stream->thread_interest & EPOLLIN;
    /* Unless this thread reads the stream, a write detects the socket's error. */
    if (is_open &&
        ((is_reader && readiness & ~EPOLLOUT && !read_stream(stream, thread->scratch, &new_events)) ||
         ((!is_reader || readiness & EPOLLOUT) && !finish_write(stream, write_stream(stream, thread->scratch)))))
        end_stream(stream, &new_events);
    size_t byte_count = count_event_bytes(&new_events);
    STAILQ_CONCAT(events, &new_events);
    if (is_open && stream->end_event && is_reader && stream->small_frame_count == RETURN_FRAME_COUNT) {
        post_events(thread->engine, events); /* They must precede the frames that the caller reads. */
        if (!select_reader(stream, true)) end_stream(stream, events);
    }
    pthread_mutex_unlock(&stream->lock);
    return byte_count;
}

/* Take the threads' events, and then read the streams of small hops. A stream's frames stay in order, because a thread
 * posts its events before it returns a stream. */
void take_events(struct engine *engine, struct event_queue *events) {
    struct epoll_event results[CALLER_BATCH_SIZE];
    int result_count = epoll_wait(engine->caller_epoll, results, CALLER_BATCH_SIZE, 0);
    eventfd_t count;
    for (int index = 0; index < result_count; index++)
        if (!results[index].data.ptr) eventfd_read(engine->notification, &count);
    pthread_mutex_lock(&engine->lock);
    STAILQ_CONCAT(events, &engine->events);
    engine->event_bytes = 0;
    pthread_mutex_unlock(&engine->lock);
    pthread_cond_broadcast(&engine->has_capacity);
    ERR_clear_error();
    for (int index = 0; index < result_count; index++) {
        struct stream *stream = results[index].data.ptr;
        if (!stream) continue;
        pthread_mutex_lock(&stream->lock);
        if (stream->end_event && !(read_stream(stream, engine->caller_scratch, events) &&
                                   select_reader(stream, stream->small_frame_count > 0)))
            end_stream(stream, events);
        pthread_mutex_unlock(&stream->lock);
    }
}

static void free_stream(struct stream *stream) {
    pthread_mutex_destroy(&stream->lock);
    free(stream);
}

/* Write the scheduled streams and free the closed ones. Return false if the engine is stopping. */
static bool handle_wakeup(struct io_thread *thread, struct event_queue *events) {
    struct engine *engine = thread->engine;
    struct stream_list scheduled = STAILQ_HEAD_INITIALIZER(scheduled), closed = STAILQ_HEAD_INITIALIZER(closed);
    eventfd_t count;
    eventfd_read(thread->wakeup, &count);
    pthread_mutex_lock(&engine->lock);
    STAILQ_CONCAT(&scheduled, &thread->scheduled_streams);
    STAILQ_CONCAT(&closed, &thread->closed_streams);
    thread->is_notified = false;
    bool is_running = !engine->is_stopping;
    pthread_mutex_unlock(&engine->lock);
    /* A stream is scheduled again only after it has been served, so its link is read before that. */
    for (struct stream *stream; (stream = STAILQ_FIRST(&scheduled)); serve_stream(stream, EPOLLOUT, events))
        STAILQ_REMOVE_HEAD(&scheduled, schedule_link);
    for (struct stream *stream; (stream = STAILQ_FIRST(&closed)); free_stream(stream))
        STAILQ_REMOVE_HEAD(&closed, closed_link);
    return is_running;
}

/* After its work, a thread sleeps briefly before it blocks in epoll. Meanwhile neither a socket nor the caller has to
 * wake it, which costs more than a small frame in a virtual machine. The result is -1 after SIGCONT. */
static int poll_streams(struct io_thread *thread, struct epoll_event *results) {
    int result_count = epoll_wait(thread->epoll, results, EPOLL_BATCH_SIZE, 0);
    if (result_count) return result_count;
    usleep(MIN(thread->engine->open_stream_count * POLL_DELAY_MICROSECONDS_PER_STREAM, MAX_POLL_DELAY_MICROSECONDS));
    thread->is_polling = false;
    result_count = epoll_wait(thread->epoll, results, EPOLL_BATCH_SIZE, -1);
    thread->is_polling = true;
    return result_count;
}

static void *run_thread(void *argument) {
    struct io_thread *thread = argument;
    struct event_queue events = STAILQ_HEAD_INITIALIZER(events);
    struct epoll_event results[EPOLL_BATCH_SIZE];
    for (bool is_running = true; is_running;) {
        wait_for_capacity(thread->engine);
        int result_count = poll_streams(thread, results);
        bool is_woken = false;
        size_t byte_count = 0;
        for (int index = 0; index < result_count; index++) {
            struct stream *stream = results[index].data.ptr;
            if (!stream) {
                is_woken = true;
            } else if ((byte_count += serve_stream(stream, results[index].events, &events)) > POST_THRESHOLD_BYTES) {
                post_events(thread->engine, &events);
                wait_for_capacity(thread->engine);
                byte_count = 0;
            }
        }
        post_events(thread->engine, &events);
        if (is_woken) is_running = handle_wakeup(thread, &events);
        post_events(thread->engine, &events);
    }
    return NULL;
}

void notify_threads(struct engine *engine) {
    for (struct io_thread *thread = engine->threads; thread < engine->threads + engine->thread_count; thread++) {
        pthread_mutex_lock(&engine->lock);
        bool needs_wakeup = !thread->is_notified && (engine->is_stopping || !STAILQ_EMPTY(&thread->scheduled_streams) ||
                                                     !STAILQ_EMPTY(&thread->closed_streams));
        thread->is_notified |= needs_wakeup;
        pthread_mutex_unlock(&engine->lock);
        if (needs_wakeup) eventfd_write(thread->wakeup, 1);
    }
}

/* Create an epoll set with an eventfd, whose result has no stream. */
static bool create_epoll(int *epoll, int *wakeup) {
    return (*epoll = epoll_create1(EPOLL_CLOEXEC)) >= 0 && (*wakeup = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) >= 0 &&
           !epoll_ctl(*epoll, EPOLL_CTL_ADD, *wakeup, &(struct epoll_event){.events = EPOLLIN});
}

static void close_epoll(int epoll, int wakeup) {
    if (epoll >= 0) close(epoll);
    if (wakeup >= 0) close(wakeup);
}

static void release_thread_resources(struct io_thread *thread) {
    close_epoll(thread->epoll, thread->wakeup);
    free(thread->scratch);
}

static bool start_thread(struct engine *engine, struct io_thread *thread) {
    *thread = (struct io_thread){.engine = engine, .epoll = -1, .wakeup = -1};
    STAILQ_INIT(&thread->scheduled_streams);
    STAILQ_INIT(&thread->closed_streams);
    if ((thread->scratch = malloc(sizeof *thread->scratch)) && create_epoll(&thread->epoll, &thread->wakeup)) {
        sigset_t all_signals, previous_signals; /* The new thread inherits the mask, and leaves signals to Python. */
        sigfillset(&all_signals);
        pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
        int error = pthread_create(&thread->handle, NULL, run_thread, thread);
        pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
        if (!error) {
            pthread_setname_np(thread->handle, "transport");
            return true;
        }
        errno = error;
    }
    release_thread_resources(thread);
    return false;
}

struct engine *create_engine(int thread_count, size_t max_event_bytes, size_t small_hop_bytes) {
    struct engine *engine = calloc(1, sizeof *engine);
    if (!engine) return NULL;
    engine->max_event_bytes = max_event_bytes;
    engine->small_hop_bytes = small_hop_bytes;
    pthread_mutex_init(&engine->lock, NULL);
    pthread_cond_init(&engine->has_capacity, NULL);
    STAILQ_INIT(&engine->events);
    engine->caller_epoll = engine->notification = -1;
    if (create_epoll(&engine->caller_epoll, &engine->notification) &&
        (engine->caller_scratch = malloc(sizeof *engine->caller_scratch)))
        while (engine->thread_count < thread_count && start_thread(engine, &engine->threads[engine->thread_count]))
            engine->thread_count++;
    if (engine->thread_count == thread_count) return engine;
    int error = errno;
    destroy_engine(engine);
    errno = error;
    return NULL;
}

/* All of its streams must be closed. */
void destroy_engine(struct engine *engine) {
    pthread_mutex_lock(&engine->lock);
    engine->is_stopping = true;
    pthread_mutex_unlock(&engine->lock);
    pthread_cond_broadcast(&engine->has_capacity);
    notify_threads(engine);
    for (int index = 0; index < engine->thread_count; index++) {
        pthread_join(engine->threads[index].handle, NULL);
        release_thread_resources(&engine->threads[index]);
    }
    close_epoll(engine->caller_epoll, engine->notification);
    free_events(&engine->events);
    pthread_cond_destroy(&engine->has_capacity);
    pthread_mutex_destroy(&engine->lock);
    free(engine->caller_scratch);
    free(engine);
}

/* The caller keeps `socket` open until `close_stream` has returned. */
bool attach_stream(struct engine *engine, struct stream *stream, int socket, uint64_t id, struct stream_limits limits) {
    if (!(stream->end_event = create_event(id, ERROR_BYTES, 0)) || !replace_output_bio(stream)) return false;
    engine->open_stream_count++;
    stream->small_frame_count = RETURN_FRAME_COUNT;
    stream->id = id;
    stream->socket = socket;
    stream->limits = limits;
    stream->thread = &engine->threads[engine->attached_stream_count++ % engine->thread_count];
    return true;
}

void start_reading(struct stream *stream) {
    struct event_queue events = STAILQ_HEAD_INITIALIZER(events);
    pthread_mutex_lock(&stream->lock);
    if (stream->end_event && !((stream->thread_interest | stream->caller_interest) & EPOLLIN) &&
        !(replace_input_bio(stream, &events) && select_reader(stream, true)))
        end_stream(stream, &events);
    post_events(stream->thread->engine, &events);
    pthread_mutex_unlock(&stream->lock);
}

/* Queue `frame` behind all frames whose priority value is not larger. Return whether nobody was going to write it. */
static bool enqueue_frame(struct stream *stream, struct outbound_frame *frame) {
    struct outbound_frame *previous = TAILQ_LAST(&stream->queue, outbound_queue);
    while (previous && previous->priority > frame->priority) previous = TAILQ_PREV(previous, outbound_queue, link);
    if (previous)
        TAILQ_INSERT_AFTER(&stream->queue, previous, frame, link);
    else
        TAILQ_INSERT_HEAD(&stream->queue, frame, link);
    stream->queued_bytes += frame->size;
    bool was_idle = !stream->is_write_pending;
    stream->is_write_pending = true;
    return was_idle;
}

static void mark_write_pending(struct stream *stream) {
    pthread_mutex_lock(&stream->thread->engine->lock);
    stream->is_write_pending = true;
    pthread_mutex_unlock(&stream->thread->engine->lock);
}

/* The caller holds the lock of the idle `stream`, so no I/O thread sees the sender's memory. */
static enum write_result write_borrowed_frame(struct stream *stream, struct outbound_frame *frame, bool fills_socket) {
    mark_write_pending(stream);
    stream->queued_bytes += frame->size;
    stream->outbound_frame = frame;
    stream->outbound_offset = 0;
    enum write_result result;
    do result = write_stream(stream, stream->thread->engine->caller_scratch);
    while (fills_socket && result == WRITE_INCOMPLETE && !stream->unsent);
    if (result != WRITE_FAILED && copy_unsent_payload(stream)) return result;
    free_outbound_frame(stream->outbound_frame);
    stream->outbound_frame = NULL;
    return WRITE_FAILED;
}

/* On an idle stream, the caller encrypts directly from the sender's memory: the first chunk, or with `fills_socket`
 * all that the socket takes. That saves a copy and a thread switch. Return false if the stream has failed. */
bool send_frame(struct stream *stream, struct outbound_frame *frame, bool fills_socket) {
    struct engine *engine = stream->thread->engine;
    pthread_mutex_lock(&engine->lock);
    bool is_idle = !stream->is_write_pending; /* Only this thread sets it. */
    pthread_mutex_unlock(&engine->lock);
    bool is_copied = !is_idle && copy_payload(frame);
    if (is_copied) {
        pthread_mutex_lock(&engine->lock);
        is_idle = enqueue_frame(stream, frame);
        pthread_mutex_unlock(&engine->lock);
        if (!is_idle) return true;
    }
    ERR_clear_error();
    pthread_mutex_lock(&stream->lock);
    enum write_result result = WRITE_FAILED;
    if (is_copied) {
        result = write_stream(stream, engine->caller_scratch);
    } else if (is_idle) {
        result = write_borrowed_frame(stream, frame, fills_socket);
    } else {
        free_outbound_frame(frame);
        mark_write_pending(stream); /* No frame may follow the gap. */
        snprintf(stream->error, ERROR_BYTES, "no memory for a frame");
    }
    bool is_flushed = finish_write(stream, result);
    if (!is_flushed) {
        struct event_queue events = STAILQ_HEAD_INITIALIZER(events);
        end_stream(stream, &events);
        post_events(engine, &events);
    }
    pthread_mutex_unlock(&stream->lock);
    return is_flushed;
}

/* Leave the writing of a copied frame to the stream's thread. `notify_threads` must follow. */
void schedule_frame(struct stream *stream, struct outbound_frame *frame) {
    struct io_thread *thread = stream->thread;
    pthread_mutex_lock(&thread->engine->lock);
    if (enqueue_frame(stream, frame)) STAILQ_INSERT_TAIL(&thread->scheduled_streams, stream, schedule_link);
    pthread_mutex_unlock(&thread->engine->lock);
}

size_t discard_frames(struct stream *stream, const void *key_prefix, size_t key_prefix_size) {
    struct outbound_queue discarded = TAILQ_HEAD_INITIALIZER(discarded);
    size_t byte_count = 0;
    pthread_mutex_lock(&stream->thread->engine->lock);
    for (struct outbound_frame *frame = TAILQ_FIRST(&stream->queue), *next; frame; frame = next) {
        next = TAILQ_NEXT(frame, link);
        const uint8_t *key = frame->data + frame->head_size;
        if (frame->key_size >= key_prefix_size && !memcmp(key, key_prefix, key_prefix_size)) {
            TAILQ_REMOVE(&stream->queue, frame, link);
            TAILQ_INSERT_TAIL(&discarded, frame, link);
            byte_count += frame->size;
        }
    }
    pthread_mutex_unlock(&stream->thread->engine->lock);
    stream->queued_bytes -= byte_count;
    for (struct outbound_frame *frame; (frame = TAILQ_FIRST(&discarded)); free_outbound_frame(frame))
        TAILQ_REMOVE(&discarded, frame, link);
    return byte_count;
}

/* After this, no thread uses the socket, and the caller must not use `stream`. */
void close_stream(struct stream *stream) {
    struct io_thread *thread = stream->thread;
    pthread_mutex_lock(&stream->lock);
    if (thread) set_interests(stream, 0, 0);
    release_stream_resources(stream);
    pthread_mutex_unlock(&stream->lock);
    if (!thread) {
        free_stream(stream);
        return;
    }
    thread->engine->open_stream_count--;
    discard_frames(stream, "", 0);
    pthread_mutex_lock(&thread->engine->lock);
    STAILQ_INSERT_TAIL(&thread->closed_streams, stream, closed_link);
    pthread_mutex_unlock(&thread->engine->lock);
    notify_threads(thread->engine);
}
