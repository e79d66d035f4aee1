/* Frames over TLS, moved by I/O threads. Only module.c uses Python, so the threads never need the GIL.
 *
 * Lock order: `stream.lock`, then `engine.lock`. The latter is never held during encryption or socket I/O.
 */
#pragma once

#include <openssl/ssl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/queue.h>

#if OPENSSL_VERSION_NUMBER < 0x30000000
#error "coded-kmeans needs the headers of OpenSSL 3 or later. If they are not the default, set CPPFLAGS and LDFLAGS."
#endif

#define PREFIX_BYTES 8
#define RECORD_BYTES SSL3_RT_MAX_PLAIN_LENGTH
/* Bytes per system call. It also bounds the time for which one stream occupies a thread. */
#define CHUNK_BYTES (256 * 1024)
#define MAX_THREAD_COUNT 8
/* An I/O thread returns a stream to the event loop's thread after this many consecutive frames of small hops. */
#define RETURN_FRAME_COUNT 4
#define ERROR_BYTES 160

/* On the wire, the first `head_size` bytes of `data` precede the payload. In `data`, the key follows them. */
struct outbound_frame {
    TAILQ_ENTRY(outbound_frame) link;
    long long priority;
    size_t size, head_size, key_size;
    const uint8_t *payload; /* The sender's memory, until `copy_payload` has set it to `payload_copy`. */
    uint8_t *payload_copy;
    uint8_t data[];
};
TAILQ_HEAD(outbound_queue, outbound_frame);

/* A received frame, or the end of a stream, whose header is then the error message. `payload` is aligned. */
struct event {
    STAILQ_ENTRY(event) link;
    uint64_t stream_id;
    bool is_end;
    size_t header_size, payload_size;
    uint8_t *header, *payload;
    _Alignas(16) uint8_t data[];
};
STAILQ_HEAD(event_queue, event);

/* One thread's work space. Streams keep no ciphertext, except what their socket has refused. */
struct scratch {
    uint8_t plaintext[RECORD_BYTES];
    uint8_t ciphertext[CHUNK_BYTES + 2 * RECORD_BYTES];
};

struct stream_limits {
    unsigned long long header_bytes, payload_bytes, encrypted_bytes;
};

struct stream {
    /* Constant once the stream is attached. */
    uint64_t id;
    int socket;
    struct io_thread *thread;
    struct stream_limits limits;

    atomic_size_t queued_bytes;

    /* Guarded by `engine.lock`. */
    struct outbound_queue queue;
    bool is_write_pending; /* The I/O thread will write, so senders only have to queue. */
    STAILQ_ENTRY(stream) schedule_link, closed_link;

    /* Guarded by `lock`. */
    pthread_mutex_t lock;
    SSL *ssl; /* NULL once closed. */
    uint32_t thread_interest, caller_interest; /* Epoll events. Without any, the socket is not in that epoll set. */
    unsigned small_frame_count;                /* Received since the last frame of a large hop. */
    struct event *end_event; /* Allocated in advance, and NULL once posted. */
    char error[ERROR_BYTES];
    const uint8_t *input; /* The ciphertext that the BIO reads. */
    size_t input_size;
    uint8_t *output; /* Where the BIO writes, during `write_stream` only. */
    size_t output_size;
    uint8_t prefix[PREFIX_BYTES];
    struct event *inbound_frame;
    size_t inbound_offset;
    struct outbound_frame *outbound_frame; /* Partly encrypted, so no longer discardable. */
    size_t outbound_offset;
    uint8_t *unsent;
    size_t unsent_offset, unsent_size;
    unsigned long long encrypted_bytes;
};
STAILQ_HEAD(stream_list, stream);

struct io_thread {
    struct engine *engine;
    pthread_t handle;
    int epoll, wakeup;
    struct scratch *scratch;
    atomic_bool is_polling; /* A hint that the thread will take a scheduled stream without being woken. */
    /* Guarded by `engine.lock`. A closed stream is freed by its thread, whose epoll results may still point to it. */
    struct stream_list scheduled_streams, closed_streams;
    bool is_notified;
};

struct engine {
    int notification; /* An eventfd that is readable while there are events. */
    int caller_epoll; /* Has `notification` and the streams that `take_events` reads. */
    int thread_count;
    struct io_thread threads[MAX_THREAD_COUNT];
    unsigned attached_stream_count; /* Including the closed ones. */
    atomic_uint open_stream_count;
    struct scratch *caller_scratch;
    size_t max_event_bytes;
    size_t small_hop_bytes; /* The caller moves the hops below this size. */

    pthread_mutex_t lock;
    pthread_cond_t has_capacity;
    struct event_queue events;
    size_t event_bytes;
    bool is_stopping;
};

enum write_result { WRITE_FAILED, WRITE_INCOMPLETE, WRITE_COMPLETE };

/* stream.c. The caller holds `stream.lock`. After a failure, `stream.error` is empty if the connection just ended. */
bool create_bio_method(void);
struct stream *create_stream(SSL_CTX *context, bool is_server);
struct event *create_event(uint64_t stream_id, size_t header_size, size_t payload_size);
struct outbound_frame *create_outbound_frame(const void *header, size_t header_size, const void *payload,
                                             size_t payload_size, const void *key, size_t key_size, long long priority);
bool copy_payload(struct outbound_frame *frame);
void free_outbound_frame(struct outbound_frame *frame);
bool copy_unsent_payload(struct stream *stream);
bool replace_output_bio(struct stream *stream);
bool replace_input_bio(struct stream *stream, struct event_queue *events);
bool read_stream(struct stream *stream, struct scratch *scratch, struct event_queue *events);
enum write_result write_stream(struct stream *stream, struct scratch *scratch);
void release_stream_resources(struct stream *stream);

/* engine.c. One thread at a time calls these. Those that can fail set errno. */
struct engine *create_engine(int thread_count, size_t max_event_bytes, size_t small_hop_bytes);
void destroy_engine(struct engine *engine);
bool attach_stream(struct engine *engine, struct stream *stream, int socket, uint64_t id, struct stream_limits limits);
void start_reading(struct stream *stream);
bool send_frame(struct stream *stream, struct outbound_frame *frame, bool fills_socket);
void schedule_frame(struct stream *stream, struct outbound_frame *frame);
void notify_threads(struct engine *engine);
size_t discard_frames(struct stream *stream, const void *key_prefix, size_t key_prefix_size);
void close_stream(struct stream *stream);
void take_events(struct engine *engine, struct event_queue *events);
void free_events(struct event_queue *events);
