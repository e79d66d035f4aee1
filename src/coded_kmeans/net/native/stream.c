/* One connection: converts between frames and ciphertext with OpenSSL, and between ciphertext and the socket. */
#include <endian.h>
#include <errno.h>
#include <openssl/err.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/socket.h>

#include "transport.h"

#define FAIL(stream, ...) (snprintf((stream)->error, ERROR_BYTES, __VA_ARGS__), false)

static BIO_METHOD *bio_method;

static int read_bio(BIO *bio, char *destination, int capacity) {
    struct stream *stream = BIO_get_data(bio);
    BIO_clear_retry_flags(bio);
    if (!stream->input_size) {
        BIO_set_retry_read(bio);
        return -1;
    }
    size_t size = MIN((size_t)capacity, stream->input_size);
    memcpy(destination, stream->input, size);
    stream->input += size;
    stream->input_size -= size;
    return (int)size;
}

/* Outside `write_stream`, OpenSSL writes only the alert of a failed read, which is not sent. */
static int write_bio(BIO *bio, const char *source, int size) {
    struct stream *stream = BIO_get_data(bio);
    if (!stream->output || (size_t)size > sizeof((struct scratch *)0)->ciphertext - stream->output_size) return -1;
    memcpy(stream->output + stream->output_size, source, size);
    stream->output_size += size;
    return size;
}

static long control_bio(BIO *bio, int command, long number, void *pointer) {
    (void)bio, (void)number, (void)pointer;
    return command == BIO_CTRL_FLUSH;
}

bool create_bio_method(void) {
    bio_method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "scratch");
    return bio_method && BIO_meth_set_read(bio_method, read_bio) && BIO_meth_set_write(bio_method, write_bio) &&
           BIO_meth_set_ctrl(bio_method, control_bio);
}

/* The handshake runs on memory BIOs, which the caller fills and empties. */
struct stream *create_stream(SSL_CTX *context, bool is_server) {
    struct stream *stream = calloc(1, sizeof *stream);
    SSL *ssl = SSL_new(context);
    BIO *input = BIO_new(BIO_s_mem()), *output = BIO_new(BIO_s_mem());
    if (!stream || !ssl || !input || !output) {
        free(stream), SSL_free(ssl), BIO_free(input), BIO_free(output);
        return NULL;
    }
    SSL_set_bio(ssl, input, output);
    (is_server ? SSL_set_accept_state : SSL_set_connect_state)(ssl);
    stream->ssl = ssl;
    TAILQ_INIT(&stream->queue);
    pthread_mutex_init(&stream->lock, NULL);
    return stream;
}

void release_stream_resources(struct stream *stream) {
    SSL_free(stream->ssl);
    stream->ssl = NULL;
    free(stream->end_event), free(stream->inbound_frame), free(stream->unsent);
    free_outbound_frame(stream->outbound_frame);
}

/* The memory is not initialized, so a large frame takes pages as its bytes arrive. */
struct event *create_event(uint64_t stream_id, size_t header_size, size_t payload_size) {
    size_t payload_offset = roundup(header_size, _Alignof(struct event));
    struct event *event = malloc(sizeof *event + payload_offset + payload_size);
    if (!event) return NULL;
    *event = (struct event){.stream_id = stream_id, .header_size = header_size, .payload_size = payload_size};
    event->payload = event->data + payload_offset;
    event->header = event->payload - header_size;
    return event;
}

/* The frame refers to `payload`. */
struct outbound_frame *create_outbound_frame(const void *header, size_t header_size, const void *payload,
                                             size_t payload_size, const void *key, size_t key_size,
                                             long long priority) {
    size_t head_size = PREFIX_BYTES + header_size;
    struct outbound_frame *frame = malloc(sizeof *frame + head_size + key_size);
    if (!frame) return NULL;
    *frame = (struct outbound_frame){.priority = priority, .size = head_size + payload_size, .head_size = head_size,
                                     .key_size = key_size, .payload = payload};
    uint32_t prefix[] = {htole32(header_size), htole32(payload_size)};
    memcpy(frame->data, prefix, PREFIX_BYTES);
    if (header_size) memcpy(frame->data + PREFIX_BYTES, header, header_size);
    if (key_size) memcpy(frame->data + head_size, key, key_size);
    return frame;
}

/* Return false if there is no memory. */
bool copy_payload(struct outbound_frame *frame) {
    size_t size = frame->size - frame->head_size;
    if (!size) return true;
    if (!(frame->payload_copy = malloc(size))) return false;
    frame->payload = memcpy(frame->payload_copy, frame->payload, size);
    return true;
}

void free_outbound_frame(struct outbound_frame *frame) {
    if (frame) free(frame->payload_copy);
    free(frame);
}

/* Copy the part of the payload of `stream->outbound_frame` that is not encrypted yet. */
bool copy_unsent_payload(struct stream *stream) {
    struct outbound_frame *frame = stream->outbound_frame;
    if (!frame) return true;
    size_t encrypted_size = stream->outbound_offset - MIN(stream->outbound_offset, frame->head_size);
    frame->payload += encrypted_size, frame->size -= encrypted_size, stream->outbound_offset -= encrypted_size;
    return copy_payload(frame) || FAIL(stream, "no memory for a frame of %zu bytes", frame->size);
}

static bool record_tls_error(struct stream *stream) {
    const char *reason = ERR_reason_error_string(ERR_peek_error());
    ERR_clear_error();
    return FAIL(stream, "TLS error: %s", reason ? reason : "unknown");
}

static bool begin_inbound_frame(struct stream *stream) {
    uint32_t prefix[2];
    memcpy(prefix, stream->prefix, PREFIX_BYTES);
    size_t header_size = le32toh(prefix[0]), payload_size = le32toh(prefix[1]);
    if (header_size > stream->limits.header_bytes || payload_size > stream->limits.payload_bytes)
        return FAIL(stream, "frame with header_bytes=%zu and payload_bytes=%zu exceeds the limits of %llu and %llu",
                    header_size, payload_size, stream->limits.header_bytes, stream->limits.payload_bytes);
    const struct engine *engine = stream->thread->engine;
    bool is_small = (header_size + payload_size) * engine->open_stream_count < engine->small_hop_bytes;
    stream->small_frame_count = is_small ? MIN(stream->small_frame_count + 1, RETURN_FRAME_COUNT) : 0;
    stream->inbound_offset = 0;
    stream->inbound_frame = create_event(stream->id, header_size, payload_size);
    return stream->inbound_frame || FAIL(stream, "no memory for a frame with payload_bytes=%zu", payload_size);
}

/* Consume all of `input`. OpenSSL keeps an incomplete record. */
static bool decrypt_frames(struct stream *stream, const uint8_t *input, size_t input_size, struct event_queue *events) {
    stream->input = input;
    stream->input_size = input_size;
    while (stream->input_size || SSL_pending(stream->ssl)) {
        struct event *frame = stream->inbound_frame;
        uint8_t *destination = frame ? frame->header : stream->prefix;
        size_t size = frame ? frame->header_size + frame->payload_size : PREFIX_BYTES;
        size_t offset = stream->inbound_offset, read_size;
        if (!SSL_read_ex(stream->ssl, destination + offset, size - offset, &read_size)) {
            stream->input_size = 0;
            int error = SSL_get_error(stream->ssl, 0);
            return error == SSL_ERROR_WANT_READ || (error != SSL_ERROR_ZERO_RETURN && record_tls_error(stream));
        }
        stream->inbound_offset += read_size;
        if (!frame && stream->inbound_offset == PREFIX_BYTES && !begin_inbound_frame(stream)) {
            stream->input_size = 0;
            return false;
        }
        frame = stream->inbound_frame;
        if (frame && stream->inbound_offset == frame->header_size + frame->payload_size) {
            STAILQ_INSERT_TAIL(events, frame, link);
            stream->inbound_frame = NULL;
            stream->inbound_offset = 0;
        }
    }
    return true;
}

bool replace_output_bio(struct stream *stream) {
    BIO *bio = BIO_new(bio_method);
    if (!bio) return false;
    BIO_set_data(bio, stream);
    BIO_set_init(bio, 1);
    SSL_set0_wbio(stream->ssl, bio);
    return true;
}

/* The last read of the handshake may have included frames. */
bool replace_input_bio(struct stream *stream, struct event_queue *events) {
    BIO *bio = SSL_get_wbio(stream->ssl), *handshake_input = SSL_get_rbio(stream->ssl);
    if (!BIO_up_ref(bio) || !BIO_up_ref(handshake_input)) return record_tls_error(stream);
    SSL_set0_rbio(stream->ssl, bio);
    char *input;
    long input_size = BIO_get_mem_data(handshake_input, &input);
    ERR_clear_error();
    bool is_valid = decrypt_frames(stream, (uint8_t *)input, input_size, events);
    BIO_free(handshake_input);
    return is_valid;
}

bool read_stream(struct stream *stream, struct scratch *scratch, struct event_queue *events) {
    ssize_t size = recv(stream->socket, scratch->ciphertext, CHUNK_BYTES, 0);
    if (size <= 0) return size < 0 && (errno == EAGAIN || errno == EINTR);
    return decrypt_frames(stream, scratch->ciphertext, size, events);
}

/* Return whether there is a frame to encrypt. */
static bool select_outbound_frame(struct stream *stream) {
    if (stream->outbound_frame) return true;
    pthread_mutex_t *lock = &stream->thread->engine->lock;
    pthread_mutex_lock(lock);
    if ((stream->outbound_frame = TAILQ_FIRST(&stream->queue)))
        TAILQ_REMOVE(&stream->queue, stream->outbound_frame, link);
    pthread_mutex_unlock(lock);
    stream->outbound_offset = 0;
    return stream->outbound_frame;
}

/* Encrypt about one chunk into `stream->output`. Small frames share a record. */
static bool encrypt_frames(struct stream *stream, uint8_t *plaintext) {
    for (size_t size = RECORD_BYTES; size == RECORD_BYTES && stream->output_size < CHUNK_BYTES;) {
        const uint8_t *record = plaintext;
        for (size = 0; size < RECORD_BYTES && select_outbound_frame(stream);) {
            struct outbound_frame *frame = stream->outbound_frame;
            size_t offset = stream->outbound_offset;
            bool is_head = offset < frame->head_size;
            size_t part_size = MIN((is_head ? frame->head_size : frame->size) - offset, RECORD_BYTES - size);
            const uint8_t *part = is_head ? frame->data + offset : frame->payload + (offset - frame->head_size);
            bool is_last_part = (stream->outbound_offset += part_size) == frame->size;
            if (part_size == RECORD_BYTES && !is_last_part)
                record = part;
            else
                memcpy(plaintext + size, part, part_size);
            size += part_size;
            if (is_last_part) {
                free_outbound_frame(frame);
                stream->outbound_frame = NULL;
            }
        }
        stream->queued_bytes -= size;
        if (size && SSL_write(stream->ssl, record, (int)size) != (int)size) return record_tls_error(stream);
    }
    stream->encrypted_bytes += stream->output_size;
    return stream->encrypted_bytes <= stream->limits.encrypted_bytes ||
           FAIL(stream, "its TLS key reached its usage limit");
}

/* Return the number of bytes that the socket took, or -1. */
static ssize_t send_ciphertext(struct stream *stream, const uint8_t *ciphertext, size_t size) {
    /* MSG_MORE fills segments that are larger than the rest of a chunk. */
    ssize_t sent_size = send(stream->socket, ciphertext, size, MSG_NOSIGNAL | (stream->outbound_frame ? MSG_MORE : 0));
    return sent_size < 0 && (errno == EAGAIN || errno == EINTR) ? 0 : sent_size;
}

static bool send_unsent_ciphertext(struct stream *stream) {
    ssize_t sent_size = send_ciphertext(stream, stream->unsent + stream->unsent_offset, stream->unsent_size);
    if (sent_size < 0) return false;
    stream->unsent_offset += sent_size;
    stream->unsent_size -= sent_size;
    stream->queued_bytes -= sent_size;
    if (!stream->unsent_size) {
        free(stream->unsent);
        stream->unsent = NULL;
    }
    return true;
}

static bool send_next_chunk(struct stream *stream, struct scratch *scratch) {
    stream->output = scratch->ciphertext;
    stream->output_size = 0;
    bool is_encrypted = encrypt_frames(stream, scratch->plaintext);
    stream->output = NULL;
    if (!is_encrypted || !stream->output_size) return is_encrypted;
    ssize_t sent_size = send_ciphertext(stream, scratch->ciphertext, stream->output_size);
    if (sent_size < 0) return false;
    size_t unsent_size = stream->output_size - sent_size;
    if (!unsent_size) return true;
    if (!(stream->unsent = malloc(unsent_size))) return FAIL(stream, "no memory for %zu unsent bytes", unsent_size);
    memcpy(stream->unsent, scratch->ciphertext + sent_size, unsent_size);
    stream->unsent_offset = 0;
    stream->unsent_size = unsent_size;
    stream->queued_bytes += unsent_size;
    return true;
}

/* Make at most one system call. After WRITE_FAILED the ciphertext has a gap, so this must not be called again. */
enum write_result write_stream(struct stream *stream, struct scratch *scratch) {
    if (!(stream->unsent ? send_unsent_ciphertext(stream) : send_next_chunk(stream, scratch))) return WRITE_FAILED;
    if (stream->unsent || stream->outbound_frame) return WRITE_INCOMPLETE;
    pthread_mutex_t *lock = &stream->thread->engine->lock;
    pthread_mutex_lock(lock);
    bool is_pending = stream->is_write_pending = !TAILQ_EMPTY(&stream->queue);
    pthread_mutex_unlock(lock);
    return is_pending ? WRITE_INCOMPLETE : WRITE_COMPLETE;
}
