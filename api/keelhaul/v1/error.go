package keelhaulv1

// Error makes a code a Go error, which errors.Is and errors.As can match.
func (x Error) Error() string {
	if text, ok := errorTexts[x]; ok {
		return "keelhaul: " + text
	}
	return "keelhaul: " + x.String()
}

// Err returns the response's error, or nil if it has none.
func (x *Response) Err() error {
	if x.GetError() == Error_ERROR_NONE {
		return nil
	}
	return x.Error
}

var errorTexts = map[Error]string{
	Error_ERROR_CHECKSUM:            "message was damaged on its way",
	Error_ERROR_MALFORMED:           "message is malformed",
	Error_ERROR_REQUEST_TOO_LARGE:   "request is too large",
	Error_ERROR_EMPTY_KEY:           "key is empty",
	Error_ERROR_VALUE_PROVIDED:      "put has both a value and ignore_value",
	Error_ERROR_LEASE_PROVIDED:      "put has both a lease and ignore_lease",
	Error_ERROR_INVALID_SORT:        "invalid sort option",
	Error_ERROR_TOO_MANY_OPS:        "too many operations in a transaction",
	Error_ERROR_DUPLICATE_KEY:       "transaction could write one key twice",
	Error_ERROR_KEY_NOT_FOUND:       "key not found",
	Error_ERROR_COMPACTED:           "revision is no longer in the history",
	Error_ERROR_FUTURE_REVISION:     "revision is in the future",
	Error_ERROR_NO_SPACE:            "data would exceed the quota, or the client's share of it",
	Error_ERROR_TOO_MUCH_WORK:       "request would return or change too much at once; narrow its range or set a limit",
	Error_ERROR_BUSY:                "too many large requests at once, or a restore is under way; try again",
	Error_ERROR_RESTORE_ENDED:       "restore was given up or taken over, or does not add up",
	Error_ERROR_NOT_EMPTY:           "group has keys, leases or producers, which the restore would delete",
	Error_ERROR_RESERVE:             "this group is a reserve, and serves nobody until a restore has filled it",
	Error_ERROR_DENIED:              "permission denied: the client's certificate does not allow this",
	Error_ERROR_NOT_A_NUMBER:        "value is not a 64-bit decimal number",
	Error_ERROR_OVERFLOW:            "counter would overflow",
	Error_ERROR_LEASE_NOT_FOUND:     "lease not found",
	Error_ERROR_LEASE_ENDING:        "lease has ended, and its many keys are still being deleted",
	Error_ERROR_LEASE_EXISTS:        "lease already exists",
	Error_ERROR_LEASE_TTL_TOO_LARGE: "lease TTL is too large",
	Error_ERROR_INVALID_PRODUCER:    "a producer needs a name of 1 to 128 bytes, a sequence of at least 1, and a request that writes keys",
	Error_ERROR_SEQUENCE_LOST:       "the group no longer has the producer's latest write; ask for its sequence, and go on from there",
	Error_ERROR_SEQUENCE_PASSED:     "sequence is below the producer's latest",
	Error_ERROR_SEQUENCE_REUSED:     "producer has used this sequence for a different request",
	Error_ERROR_PRODUCER_TAKEN:      "producer belongs to another client",
	Error_ERROR_RESPONSE_TOO_LARGE:  "response to a producer's write would be over 4 KiB; read large values in another request",
	Error_ERROR_NOT_AUDITED:         "the keys are not within one audited prefix",
	Error_ERROR_INVALID_AUDIT:       "up to 16 prefixes of up to 256 bytes can be audited, none within another; each keeps at least 1s and 1 MiB, and all together at most 1 GiB",
	Error_ERROR_SESSION_EPOCH:       "session is from another epoch; an earlier try may have been applied",
	Error_ERROR_SESSION_NOT_FOUND:   "session has ended; an earlier try may have been applied",
	Error_ERROR_SESSION_FORGOTTEN:   "session has forgotten this request; an earlier try may have been applied",
}
