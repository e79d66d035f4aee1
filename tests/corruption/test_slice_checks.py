"""Each check of a leader, an anchor or a follower is necessary."""

import pytest

from coded_kmeans.lloyd.assignment import compute_score_weights
from coded_kmeans.mpc.conversion.coordinates import exchange_tile_coordinates
from coded_kmeans.mpc.masks.coordinates import MaskCoordinates
from coded_kmeans.mpc.masks.leader_pads import combine_tables
from coded_kmeans.mpc.masks.leader_storage import _verify_corrections
from coded_kmeans.mpc.masks.storage import _verify_encodings, prepare_masks
from coded_kmeans.mpc.primitives.evaluator import Wires
from coded_kmeans.mpc.primitives.sources import encode_public
from coded_kmeans.mpc.primitives.stripes import StripeExchange
from coded_kmeans.mpc.runtime.execution import Execution
from coded_kmeans.mpc.slices.anchors import Epoch
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.leader import _decode_replies, _Messages, deal_answers
from coded_kmeans.mpc.slices.messages import REPLY
from coded_kmeans.mpc.slices.pads import PadTable, _PadCode
from coded_kmeans.mpc.slices.retention import LeaderMemory
from coded_kmeans.mpc.slices.runner import PAD_STAGE, _add_slices, _Inputs
from tests.corruption.campaign import MESSAGE_ROLE
from tests.corruption.memory import WAITING_ROLE
from tests.corruption.necessity import (
    Bug,
    Injections,
    assert_check_is_necessary,
    generate_records,
    has_sent_wrong_message,
    has_wrong_factor,
    misses_faulty_worker,
)

KIND = "stored-mask assign"


def is_from_leader(message):
    return message.frame_header is not None and message.frame_header.flags != REPLY


def skip_self_check(subject, session="self._session"):
    return {f'raise {session}.create_self_check_error("{subject}")': "pass"}


BUGS = {
    "leader's slots against the replies": Bug(
        deal_answers,
        {"_verify_digests(session, exchange.reply": "(session, exchange.reply"},
        Injections(KIND, "leader", "_decode_replies", stage="open to binary"),
    ),
    "leader's decoder of a reshare against the replies": Bug(
        deal_answers,
        {"_verify_digests(session, exchange.reply": "(session, exchange.reply"},
        Injections(KIND, "leader", "Codeword._apply_decoder", "matrix", "sums"),
    ),
    "leader's second translation of a reshare": Bug(
        deal_answers,
        {"exchange.translate(slot_digests)": "field.compute_digest_elements(secrets)"},
        Injections(KIND, "leader", "_add_prime_slots", stage="sums"),
    ),
    "leader's second translation of an opening": Bug(
        deal_answers,
        {"(exchange.translate(slots))": "(secrets)"},
        Injections(KIND, "leader", "<locals>.translate", stage="open to binary"),
    ),
    "leader's dealing": Bug(
        deal_answers,
        {"_verify_digests(session, part": "(session, part"},
        Injections(KIND, "leader", "LagrangeCode.evaluate", "matrix", "argmin"),
        has_wrong_factor,
    ),
    "leader's checked digests in its messages": Bug(
        _Messages.add_dealing,
        {"= encoded[has_shares]": "= encode_digests(field, field.compute_digest_elements(rows[:, : part.byte_count]))"},
        Injections(KIND, "leader", "add_dealing", "rows", "argmin"),
        has_wrong_factor,
    ),
    "leader's second computation of syndromes": Bug(
        _decode_replies,
        {"replies.code.is_consistent(replies.answers, replies.degree)": "False"},
        Injections("prepare", "leader", "Codeword._apply_decoder", "result", "adders"),
        misses_faulty_worker,
    ),
    "anchor's slots against its pads": Bug(
        Epoch._generate_pads,
        {"deal_round.verify(pads, slots)": "pass"},
        Injections("prepare", "epoch anchor", "create_dealing", "further_values"),
    ),
    "anchor's second map": Bug(
        Epoch._generate_pads,
        {"secrets = slot_map.function(slots)\n    for": "for"},
        Injections(KIND, "epoch anchor", "_add_prime_slots"),
    ),
    "anchor's mapped pads": Bug(
        Epoch._generate_pads,
        {"deal_round.verify(dealing, secrets)": "pass"},
        Injections(KIND, "epoch anchor", "_add_prime_slots"),
    ),
    "anchor's checksums": Bug(
        Epoch._build_table,
        {"raise ProtocolError": "ProtocolError"},
        Injections("prepare", MESSAGE_ROLE, stage=PAD_STAGE),
        misses_faulty_worker,
    ),
    "check of an epoch": Bug(
        Epoch.receive_pads,
        {"codeword.verify_own_share(": "("},
        Injections("prepare", "epoch receiver", "PadTable.__init__", "tables"),
        has_wrong_factor,
    ),
    "digest of a reshare": Bug(
        PadTable.subtract_mapped_pads,
        {"field.compute_digests((result,)) == [expected]": "True"},
        Injections(KIND, MESSAGE_ROLE, stage="argmin", selects_message=is_from_leader),
        misses_faulty_worker,
    ),
    "digest of an opening": Bug(
        Follower._verify_dealt_shares,
        {"raise ProtocolError": "ProtocolError"},
        Injections(KIND, MESSAGE_ROLE, stage="open to binary", selects_message=is_from_leader),
        misses_faulty_worker,
    ),
    "second comparison of a digest": Bug(
        Follower._apply_step,
        skip_self_check("a dealt share"),
        Injections(KIND, "receiving follower", "_read_dealings"),
        has_wrong_factor,
    ),
    "shares that wait for a later hop": Bug(
        Follower._apply_step,
        skip_self_check("a waiting share"),
        Injections(KIND, WAITING_ROLE, variable="dealt", stage="open to binary"),
        has_wrong_factor,
    ),
    "weights of the pads": Bug(
        _PadCode.take_pad,
        {"if _compute_weight_checksums(": "if False and _compute_weight_checksums("},
        Injections(KIND, WAITING_ROLE, variable="_weights", stage="argmin"),
        has_sent_wrong_message,
    ),
    "pads that were combined ahead": Bug(
        _PadCode.take_pad,
        {"self._field.compute_digests((pad,)) == [digest]": "True"},
        Injections("assign", WAITING_ROLE, variable="_pads._combined", stage="argmin"),
        has_sent_wrong_message,
    ),
    "waiting wires": Bug(
        Wires.run_layer,
        skip_self_check("a wire"),
        Injections("prepare", WAITING_ROLE, variable="_rows", stage="adders"),
        has_wrong_factor,
    ),
    "cached circuit": Bug(
        Wires.run_layer,
        skip_self_check("a circuit"),
        Injections("prepare", WAITING_ROLE, variable="gates", stage="adders"),
        has_wrong_factor,
    ),
    "inputs of a circuit": Bug(
        Execution.finish_operation,
        {"self._verify_operation(operation, ())": "pass"},
        Injections(KIND, "gates", "Wires.__init__", "inputs"),
        has_wrong_factor,
    ),
    "loaded inputs": Bug(
        _Inputs.load_slice,
        {"self._checksums.get((load.sharing, index))": ("compute_checksum(self._select_shares(load, index, shares))")},
        Injections("prepare", "loader", "load_slice", "shares"),
        has_wrong_factor,
    ),
    "sources of the loaded inputs": Bug(
        _add_slices,
        {'kind="gates"': 'kind="effect"'},
        Injections("prepare", "loader", "record_checksums", "arrays"),
        has_wrong_factor,
    ),
    "interpolation of public slots": Bug(
        encode_public,
        {"verify_polynomials(": "("},
        Injections("triple-product assign", "local", "_build_interpolation", stage="coordinates"),
        has_wrong_factor,
    ),
    "public slots": Bug(
        encode_public,
        skip_self_check("a constant", "session"),
        Injections("triple-product assign", "local", "encode_public.<locals>.run", "slots"),
        has_wrong_factor,
    ),
    "norms of the centers": Bug(
        compute_score_weights,
        {"verify_shares([norms])": "pass"},
        Injections("stored-mask assign", "receiver", "decode_stripes", stage="scores"),
        has_wrong_factor,
    ),
    "norms of the centers without stored masks": Bug(
        compute_score_weights,
        {"verify_shares([norms])": "pass"},
        Injections("assign", "receiver", "decode_stripes", stage="scores"),
        has_wrong_factor,
    ),
    "selectors of the update": Bug(
        encode_public,
        skip_self_check("a constant", "session"),
        Injections("update", "local", "encode_public.<locals>.run", "slots"),
        has_wrong_factor,
    ),
    "coordinates of the tiles": Bug(
        exchange_tile_coordinates,
        {"verify_shares([coordinates])": "pass"},
        Injections("assign", "local", "assemble_coordinates", stage="open to binary"),
        has_wrong_factor,
    ),
    "dealt coordinates": Bug(
        MaskCoordinates.collect_shares,
        {"verify_shares([self._targets])": "pass"},
        Injections("prepare", "local", "_iterate_coordinates", "dealt"),
        has_wrong_factor,
    ),
    "encodings of a preparation": Bug(
        _verify_encodings,
        {"verify_product_shares(total)": "pass"},
        Injections("prepare", "local", "encode_coordinates"),
    ),
    "slots that a leader retains": Bug(
        LeaderMemory._verify_arrays,
        skip_self_check("a retained value"),
        Injections("leader-mask assign", "leader", "_combine_sign", "retained"),
    ),
    "bits that a leader retains": Bug(
        LeaderMemory._verify_arrays,
        skip_self_check("a retained value"),
        Injections("leader prepare", "leader", "_combine_word", "embedded_bits"),
    ),
    "corrections that a leader has computed": Bug(
        LeaderMemory._translate,
        skip_self_check("a value to retain"),
        Injections("leader prepare", "leader", "_encode_corrections"),
    ),
    "stored corrections": Bug(
        _verify_corrections,
        skip_self_check("the corrections of a mask", "session"),
        Injections("leader-mask assign", "local", "split_objects", "objects"),
    ),
    "factors of leader masks": Bug(
        combine_tables,
        {"verify_shares([pads.factors])": "pass", "verify_shares([pads.word])": "pass"},
        Injections("leader-mask assign", "local", "_combine_table", "combined"),
        has_wrong_factor,
    ),
    "result check of a preparation": Bug(
        prepare_masks, {"verify_shares([part])": "pass"}, Injections("prepare", "local", "_Runner.run", "results")
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_injections_detect_a_disabled_check(monkeypatch, name):
    """The check of decoded stripes would also detect a wrong norm, so each other check is tested without it."""
    monkeypatch.setattr(StripeExchange, "_verify_stripes", lambda *_: None)
    assert_check_is_necessary(BUGS[name], maximum_injection_count=120)


@pytest.mark.parametrize("down_count", [0, 1])
def test_pivot_owners_detect_a_wrong_result_of_the_slice_of_an_update(down_count):
    """No result check precedes its conversion, in which it is only added."""
    records = list(generate_records(Injections("update", "local", "stack_results", down_count=down_count), 10))
    assert "syndromes" in {record.outcome for record in records} <= {"syndromes", "harmless"}
    assert not any(map(has_wrong_factor, records))
