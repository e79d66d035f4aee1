/* Python binding: the TLS settings, the handshake, and the conversion of frames. _transport.pyi documents it. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <openssl/err.h>

#include "transport.h"

/* Reacquiring a contended GIL can take milliseconds, so short copies keep it. */
#define MIN_BYTES_WITHOUT_GIL (1024 * 1024)
/* A smaller payload is copied into a bytearray, which costs less than a memoryview of the event. */
#define MIN_SHARED_PAYLOAD_BYTES 4096
#define AES_SUITE "TLS_AES_256_GCM_SHA384"
#define CHACHA_SUITE "TLS_CHACHA20_POLY1305_SHA256"

#define BUFFER(name) __attribute__((cleanup(PyBuffer_Release))) Py_buffer name = {0}
#define REQUIRE(condition, ...) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, __VA_ARGS__)
#define TYPE(name, object_type, ...)                                                                       \
    {PyVarObject_HEAD_INIT(NULL, 0).tp_name = "coded_kmeans.net._transport." name,                         \
     .tp_basicsize = sizeof(object_type), .tp_flags = Py_TPFLAGS_DEFAULT, __VA_ARGS__}

typedef struct {
    PyObject_HEAD SSL_CTX *context;
} ContextObject;

typedef struct {
    PyObject_HEAD struct engine *engine;
    pid_t pid; /* A forked child has no I/O threads and shares their epoll sets, so it must not clean up. */
} EngineObject;

typedef struct {
    PyObject_HEAD struct stream *stream; /* NULL once closed. */
    EngineObject *engine;                /* NULL unless attached. */
    PyObject *socket;                    /* Keeps the descriptor open while a thread may use it. */
} StreamObject;

typedef struct {
    PyObject_HEAD struct event *event;
} PayloadObject;

static PyTypeObject context_type, engine_type, stream_type, payload_type;
static PyObject *tls_error, *certificate_error, *alert_error;

static PyObject *raise_tls_error(const SSL *ssl) {
    unsigned long code = ERR_peek_error();
    const char *reason = ERR_SYSTEM_ERROR(code) ? strerror(ERR_GET_REASON(code)) : ERR_reason_error_string(code);
    ERR_clear_error();
    if (ssl && SSL_get_verify_result(ssl) != X509_V_OK)
        return PyErr_Format(certificate_error, "%s", X509_verify_cert_error_string(SSL_get_verify_result(ssl)));
    bool is_alert = ERR_GET_LIB(code) == ERR_LIB_SSL && ERR_GET_REASON(code) >= SSL_AD_REASON_OFFSET &&
                    ERR_GET_REASON(code) < SSL_AD_REASON_OFFSET + 256;
    return PyErr_Format(is_alert ? alert_error : tls_error, "%s", reason ? reason : "connection closed by the peer");
}

static bool has_cipher_suite(const SSL_CTX *context, const char *name) {
    STACK_OF(SSL_CIPHER) *suites = SSL_CTX_get_ciphers(context);
    for (int index = 0; index < sk_SSL_CIPHER_num(suites); index++)
        if (!strcmp(SSL_CIPHER_get_name(sk_SSL_CIPHER_value(suites, index)), name)) return true;
    return false;
}

/* Return the 256-bit suites that the host's OpenSSL configuration has enabled in the new `context`, or NULL. */
static const char *choose_cipher_suites(const SSL_CTX *context) {
    bool has_aes = has_cipher_suite(context, AES_SUITE), has_chacha = has_cipher_suite(context, CHACHA_SUITE);
    if (!has_aes || !has_chacha) return has_aes ? AES_SUITE : has_chacha ? CHACHA_SUITE : NULL;
#ifdef __x86_64__ /* In OpenSSL 3.0, ChaCha20 uses AVX-512 and AES-GCM does not (journal/native-transport.md). */
    if (OpenSSL_version_num() < 0x30100000 && __builtin_cpu_supports("avx512f")) return CHACHA_SUITE ":" AES_SUITE;
#endif
    return AES_SUITE ":" CHACHA_SUITE;
}

static PyObject *create_context_object(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    const char *ca_certificate, *certificate, *private_key;
    if (!PyArg_ParseTuple(arguments, "yyy", &ca_certificate, &certificate, &private_key)) return NULL;
    ContextObject *self = (ContextObject *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    ERR_clear_error();
    SSL_CTX *context = self->context = SSL_CTX_new(TLS_method());
    if (context && !choose_cipher_suites(context)) {
        Py_DECREF(self);
        return PyErr_Format(PyExc_LookupError, "neither " AES_SUITE " nor " CHACHA_SUITE " is enabled");
    }
    if (context && SSL_CTX_get_security_level(context) < 2) SSL_CTX_set_security_level(context, 2);
    if (!context || !SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) || !SSL_CTX_set_num_tickets(context, 0) ||
        !SSL_CTX_set_ciphersuites(context, choose_cipher_suites(context)) ||
        !SSL_CTX_load_verify_locations(context, ca_certificate, NULL) ||
        !SSL_CTX_use_certificate_chain_file(context, certificate) ||
        !SSL_CTX_use_PrivateKey_file(context, private_key, SSL_FILETYPE_PEM) || !SSL_CTX_check_private_key(context)) {
        raise_tls_error(NULL);
        Py_DECREF(self);
        return NULL;
    }
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, NULL);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    /* ChaCha20 is slow on a host that prefers AES, so both sides must prefer it. */
    bool prefers_aes = !strcmp(choose_cipher_suites(context), AES_SUITE ":" CHACHA_SUITE);
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET | (prefers_aes ? SSL_OP_CIPHER_SERVER_PREFERENCE : 0));
    return (PyObject *)self;
}

static void destroy_context_object(ContextObject *self) {
    SSL_CTX_free(self->context);
    Py_TYPE(self)->tp_free(self);
}

static int get_payload_buffer(PayloadObject *self, Py_buffer *view, int flags) {
    return PyBuffer_FillInfo(view, (PyObject *)self, self->event->payload, self->event->payload_size, false, flags);
}

static void destroy_payload_object(PayloadObject *self) {
    free(self->event);
    Py_TYPE(self)->tp_free(self);
}

/* Take ownership of `event`, and return its payload. */
static PyObject *convert_payload(struct event *event) {
    PyObject *payload = NULL;
    PayloadObject *owner;
    if (event->is_end) {
        payload = Py_NewRef(Py_None);
    } else if (event->payload_size < MIN_SHARED_PAYLOAD_BYTES) {
        payload = PyByteArray_FromStringAndSize((char *)event->payload, event->payload_size);
    } else if ((owner = PyObject_New(PayloadObject, &payload_type))) {
        owner->event = event;
        payload = PyMemoryView_FromObject((PyObject *)owner);
        Py_DECREF(owner);
        return payload;
    }
    free(event);
    return payload;
}

static PyObject *create_engine_object(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    int thread_count;
    Py_ssize_t max_event_bytes, small_hop_bytes;
    if (!PyArg_ParseTuple(arguments, "inn", &thread_count, &max_event_bytes, &small_hop_bytes)) return NULL;
    REQUIRE(thread_count >= 1 && thread_count <= MAX_THREAD_COUNT, "thread_count must be 1 to %d", MAX_THREAD_COUNT);
    EngineObject *self = (EngineObject *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->pid = getpid();
    if ((self->engine = create_engine(thread_count, max_event_bytes, small_hop_bytes))) return (PyObject *)self;
    PyErr_SetFromErrno(PyExc_OSError);
    Py_DECREF(self);
    return NULL;
}

static void destroy_engine_object(EngineObject *self) {
    if (self->engine && self->pid == getpid()) destroy_engine(self->engine);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *get_engine_descriptor(EngineObject *self, PyObject *Py_UNUSED(arguments)) {
    return PyLong_FromLong(self->engine->caller_epoll);
}

static PyObject *take_engine_events(EngineObject *self, PyObject *Py_UNUSED(arguments)) {
    struct event_queue events = STAILQ_HEAD_INITIALIZER(events);
    take_events(self->engine, &events);
    PyObject *list = PyList_New(0);
    for (struct event *event; list && (event = STAILQ_FIRST(&events));) {
        STAILQ_REMOVE_HEAD(&events, link);
        PyObject *id = PyLong_FromUnsignedLongLong(event->stream_id);
        PyObject *header = PyBytes_FromStringAndSize((char *)event->header, event->header_size);
        PyObject *payload = convert_payload(event);
        PyObject *item = id && header && payload ? PyTuple_Pack(3, id, header, payload) : NULL;
        if (!item || PyList_Append(list, item) < 0) Py_CLEAR(list);
        Py_XDECREF(id), Py_XDECREF(header), Py_XDECREF(payload), Py_XDECREF(item);
    }
    free_events(&events);
    return list;
}

static bool check_frame_size(const Py_buffer *header, const Py_buffer *payload) {
    if (header->len <= UINT32_MAX && payload->len <= UINT32_MAX) return true;
    PyErr_Format(PyExc_ValueError, "header_bytes=%zd or payload_bytes=%zd exceeds 32 bits", header->len, payload->len);
    return false;
}

struct message {
    StreamObject *receiver;
    Py_buffer payload;
    struct outbound_frame *frame;
};

static PyObject *send_engine_hop(EngineObject *self, PyObject *arguments) {
    BUFFER(header);
    BUFFER(key);
    PyObject *sequence;
    long long priority;
    if (!PyArg_ParseTuple(arguments, "y*Oz*L", &header, &sequence, &key, &priority)) return NULL;
    PyObject *items = PySequence_Tuple(sequence); /* Keeps the streams alive while the GIL is released. */
    if (!items) return NULL;
    Py_ssize_t count = 0, byte_count = 0;
    struct message *messages = PyMem_Calloc(PyTuple_GET_SIZE(items), sizeof *messages);
    bool is_valid = messages || PyErr_NoMemory();
    while (is_valid && count < PyTuple_GET_SIZE(items)) {
        struct message *message = &messages[count];
        if (!(is_valid = PyArg_ParseTuple(PyTuple_GET_ITEM(items, count), "O!y*", &stream_type, &message->receiver,
                                          &message->payload)))
            break;
        count++;
        byte_count += message->payload.len;
        is_valid = check_frame_size(&header, &message->payload);
    }
    struct engine *engine = self->engine;
    bool is_small = !count || (size_t)byte_count / count * engine->open_stream_count < engine->small_hop_bytes;
    if (is_valid) {
        PyThreadState *state = !is_small && byte_count >= MIN_BYTES_WITHOUT_GIL ? PyEval_SaveThread() : NULL;
        for (struct message *each = messages; is_valid && each < messages + count; each++)
            is_valid = (each->frame = create_outbound_frame(header.buf, header.len, each->payload.buf,
                                                            each->payload.len, key.buf, key.len, priority)) &&
                       (is_small || copy_payload(each->frame));
        if (state) PyEval_RestoreThread(state);
        if (!is_valid) PyErr_NoMemory();
    }
    bool needs_flush = false, moves_all_hops = engine->small_hop_bytes == PY_SSIZE_T_MAX;
    for (struct message *each = messages; each < messages + count; each++) {
        struct stream *stream = each->receiver->stream;
        if (!is_valid || each->receiver->engine != self) {
            free_outbound_frame(each->frame);
        } else if (!is_small || (!moves_all_hops && stream->thread->is_polling && copy_payload(each->frame))) {
            schedule_frame(stream, each->frame);
            needs_flush = true;
        } else {
            send_frame(stream, each->frame, moves_all_hops); /* A failure becomes an event. */
        }
        PyBuffer_Release(&each->payload);
    }
    PyMem_Free(messages);
    Py_DECREF(items);
    return is_valid ? PyBool_FromLong(needs_flush) : NULL;
}

static PyObject *flush_engine(EngineObject *self, PyObject *Py_UNUSED(arguments)) {
    if (self->pid == getpid()) notify_threads(self->engine);
    Py_RETURN_NONE;
}

static PyObject *create_stream_object(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    ContextObject *context;
    int is_server;
    if (!PyArg_ParseTuple(arguments, "O!p", &context_type, &context, &is_server)) return NULL;
    StreamObject *self = (StreamObject *)type->tp_alloc(type, 0);
    if (!self || (self->stream = create_stream(context->context, is_server))) return (PyObject *)self;
    Py_DECREF(self);
    return PyErr_NoMemory();
}

static PyObject *close_stream_object(StreamObject *self, PyObject *Py_UNUSED(arguments)) {
    if (self->stream && (!self->engine || self->engine->pid == getpid())) close_stream(self->stream);
    self->stream = NULL;
    Py_CLEAR(self->engine);
    Py_CLEAR(self->socket);
    Py_RETURN_NONE;
}

static void destroy_stream_object(StreamObject *self) {
    Py_DECREF(close_stream_object(self, NULL));
    Py_TYPE(self)->tp_free(self);
}

/* Declares `ssl`. Until the stream is attached, no other thread knows it. */
#define BEGIN_HANDSHAKE_METHOD(self)                                                    \
    REQUIRE((self)->stream && !(self)->engine, "the stream is closed or attached");    \
    SSL *ssl = (self)->stream->ssl;                                                     \
    ERR_clear_error()

static PyObject *add_ciphertext(StreamObject *self, PyObject *arguments) {
    BUFFER(ciphertext);
    if (!PyArg_ParseTuple(arguments, "y*", &ciphertext)) return NULL;
    BEGIN_HANDSHAKE_METHOD(self);
    size_t size;
    if (!BIO_write_ex(SSL_get_rbio(ssl), ciphertext.buf, ciphertext.len, &size)) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *take_ciphertext(StreamObject *self, PyObject *Py_UNUSED(arguments)) {
    BEGIN_HANDSHAKE_METHOD(self);
    char *data;
    long size = BIO_get_mem_data(SSL_get_wbio(ssl), &data);
    PyObject *ciphertext = PyBytes_FromStringAndSize(data, size);
    (void)BIO_reset(SSL_get_wbio(ssl));
    return ciphertext;
}

static PyObject *handle_incomplete_operation(SSL *ssl, int result) {
    return SSL_get_error(ssl, result) == SSL_ERROR_WANT_READ ? Py_NewRef(Py_None) : raise_tls_error(ssl);
}

static PyObject *convert_subject(const X509_NAME *name) {
    PyObject *subject = PyList_New(0);
    for (int index = 0; subject && index < X509_NAME_entry_count(name); index++) {
        const X509_NAME_ENTRY *entry = X509_NAME_get_entry(name, index);
        unsigned char *text = NULL;
        Py_ssize_t size = ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(entry));
        const char *key = OBJ_nid2ln(OBJ_obj2nid(X509_NAME_ENTRY_get_object(entry)));
        PyObject *attributes = size < 0 ? raise_tls_error(NULL) : Py_BuildValue("((ss#))", key, text, size);
        if (!attributes || PyList_Append(subject, attributes) < 0) Py_CLEAR(subject);
        Py_XDECREF(attributes);
        OPENSSL_free(text);
    }
    return subject;
}

static PyObject *convert_certificate(const X509 *certificate) {
    BIGNUM *serial_number = ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate), NULL);
    char *serial_text = serial_number ? BN_bn2hex(serial_number) : NULL, *expiry_text;
    BIO *expiry = BIO_new(BIO_s_mem());
    PyObject *fields;
    if (serial_text && expiry && ASN1_TIME_print(expiry, X509_get0_notAfter(certificate))) {
        Py_ssize_t expiry_size = BIO_get_mem_data(expiry, &expiry_text);
        fields = Py_BuildValue("{sNssss#}", "subject", convert_subject(X509_get_subject_name(certificate)),
                               "serialNumber", serial_text, "notAfter", expiry_text, expiry_size);
    } else {
        fields = raise_tls_error(NULL);
    }
    BN_free(serial_number), OPENSSL_free(serial_text), BIO_free(expiry);
    return fields;
}

static PyObject *continue_handshake(StreamObject *self, PyObject *Py_UNUSED(arguments)) {
    BEGIN_HANDSHAKE_METHOD(self);
    /* It takes milliseconds, and the clients of one process each have a thread. Only this one uses `self`. */
    PyThreadState *thread_state = PyEval_SaveThread();
    int result = SSL_do_handshake(ssl);
    PyEval_RestoreThread(thread_state);
    if (result != 1) return handle_incomplete_operation(ssl, result);
    const X509 *certificate = SSL_get0_peer_certificate(ssl);
    return certificate && SSL_get_verify_result(ssl) == X509_V_OK ? convert_certificate(certificate)
                                                                  : raise_tls_error(ssl);
}

static PyObject *read_plaintext(StreamObject *self, PyObject *arguments) {
    int capacity;
    if (!PyArg_ParseTuple(arguments, "i", &capacity)) return NULL;
    REQUIRE(capacity >= 1 && capacity <= RECORD_BYTES, "byte_count must be 1 to %d", RECORD_BYTES);
    BEGIN_HANDSHAKE_METHOD(self);
    char plaintext[RECORD_BYTES];
    int size = SSL_read(ssl, plaintext, capacity);
    return size > 0 ? PyBytes_FromStringAndSize(plaintext, size) : handle_incomplete_operation(ssl, size);
}

static PyObject *write_plaintext(StreamObject *self, PyObject *arguments) {
    BUFFER(plaintext);
    if (!PyArg_ParseTuple(arguments, "y*", &plaintext)) return NULL;
    BEGIN_HANDSHAKE_METHOD(self);
    size_t size;
    return SSL_write_ex(ssl, plaintext.buf, plaintext.len, &size) ? Py_NewRef(Py_None) : raise_tls_error(ssl);
}

static PyObject *attach_stream_object(StreamObject *self, PyObject *arguments) {
    EngineObject *engine;
    PyObject *socket;
    unsigned long long id;
    struct stream_limits limits;
    if (!PyArg_ParseTuple(arguments, "O!OKKKK", &engine_type, &engine, &socket, &id, &limits.header_bytes,
                          &limits.payload_bytes, &limits.encrypted_bytes))
        return NULL;
    int descriptor = PyObject_AsFileDescriptor(socket);
    if (descriptor < 0) return NULL;
    BEGIN_HANDSHAKE_METHOD(self);
    REQUIRE(SSL_is_init_finished(ssl), "the handshake is incomplete");
    if (!attach_stream(engine->engine, self->stream, descriptor, id, limits)) {
        Py_DECREF(close_stream_object(self, NULL));
        return PyErr_NoMemory();
    }
    self->engine = (EngineObject *)Py_NewRef(engine);
    self->socket = Py_NewRef(socket);
    Py_RETURN_NONE;
}

static PyObject *start_stream_reading(StreamObject *self, PyObject *Py_UNUSED(arguments)) {
    if (self->engine) start_reading(self->stream);
    Py_RETURN_NONE;
}

static PyObject *send_stream_frame(StreamObject *self, PyObject *arguments) {
    BUFFER(header);
    BUFFER(payload);
    BUFFER(key);
    long long priority;
    if (!PyArg_ParseTuple(arguments, "y*y*z*L", &header, &payload, &key, &priority)) return NULL;
    if (!self->stream) Py_RETURN_NONE;
    REQUIRE(self->engine, "the stream is not attached");
    if (!check_frame_size(&header, &payload)) return NULL;
    struct outbound_frame *frame =
        create_outbound_frame(header.buf, header.len, payload.buf, payload.len, key.buf, key.len, priority);
    if (!frame) return PyErr_NoMemory();
    if (send_frame(self->stream, frame, false)) Py_RETURN_NONE;
    return PyErr_Format(tls_error, "%s", self->stream->error);
}

static PyObject *discard_stream_frames(StreamObject *self, PyObject *arguments) {
    BUFFER(key_prefix);
    if (!PyArg_ParseTuple(arguments, "y*", &key_prefix)) return NULL;
    REQUIRE(key_prefix.len, "key_prefix must not be empty");
    return PyLong_FromSize_t(self->engine ? discard_frames(self->stream, key_prefix.buf, key_prefix.len) : 0);
}

static PyObject *get_queued_bytes(StreamObject *self, PyObject *Py_UNUSED(arguments)) {
    return PyLong_FromSize_t(self->engine ? self->stream->queued_bytes : 0);
}

#define METHOD(name, function, flags) {name, (PyCFunction)function, flags, NULL}

static PyMethodDef engine_methods[] = {
    METHOD("fileno", get_engine_descriptor, METH_NOARGS),
    METHOD("take_events", take_engine_events, METH_NOARGS),
    METHOD("flush", flush_engine, METH_NOARGS),
    METHOD("send_hop", send_engine_hop, METH_VARARGS),
    {0},
};
static PyMethodDef stream_methods[] = {
    METHOD("add_ciphertext", add_ciphertext, METH_VARARGS),
    METHOD("take_ciphertext", take_ciphertext, METH_NOARGS),
    METHOD("continue_handshake", continue_handshake, METH_NOARGS),
    METHOD("read_plaintext", read_plaintext, METH_VARARGS),
    METHOD("write_plaintext", write_plaintext, METH_VARARGS),
    METHOD("attach", attach_stream_object, METH_VARARGS),
    METHOD("start_reading", start_stream_reading, METH_NOARGS),
    METHOD("send", send_stream_frame, METH_VARARGS),
    METHOD("discard", discard_stream_frames, METH_VARARGS),
    METHOD("get_queued_bytes", get_queued_bytes, METH_NOARGS),
    METHOD("close", close_stream_object, METH_NOARGS),
    {0},
};
static PyBufferProcs payload_buffer = {.bf_getbuffer = (getbufferproc)get_payload_buffer};

static PyTypeObject context_type =
    TYPE("Context", ContextObject, .tp_new = create_context_object, .tp_dealloc = (destructor)destroy_context_object);
static PyTypeObject engine_type = TYPE("Engine", EngineObject, .tp_new = create_engine_object,
                                       .tp_dealloc = (destructor)destroy_engine_object, .tp_methods = engine_methods);
static PyTypeObject stream_type = TYPE("Stream", StreamObject, .tp_new = create_stream_object,
                                       .tp_dealloc = (destructor)destroy_stream_object, .tp_methods = stream_methods);
static PyTypeObject payload_type =
    TYPE("Payload", PayloadObject, .tp_dealloc = (destructor)destroy_payload_object, .tp_as_buffer = &payload_buffer);

static PyObject *add_exception(PyObject *module, const char *name, PyObject *base) {
    PyObject *type = PyErr_NewException(name, base, NULL);
    return type && PyModule_AddType(module, (PyTypeObject *)type) == 0 ? type : NULL;
}

PyMODINIT_FUNC PyInit__transport(void) {
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_transport", .m_size = -1};
    if (!create_bio_method()) return PyErr_NoMemory();
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyType_Ready(&payload_type) < 0 || PyModule_AddType(module, &context_type) < 0 ||
                   PyModule_AddType(module, &engine_type) < 0 || PyModule_AddType(module, &stream_type) < 0 ||
                   !(tls_error = add_exception(module, "_transport.TlsError", PyExc_OSError)) ||
                   !(certificate_error = add_exception(module, "_transport.CertificateError", tls_error)) ||
                   !(alert_error = add_exception(module, "_transport.AlertError", tls_error))))
        Py_CLEAR(module);
    return module;
}
