// Package protocol defines the types that package consensus works with: the messages between
// replicas, the events and effects of a step, their encoding, and their signatures. It has no state.
//
// The owner of a node passes it [Event] values and carries out the [Effect] values that it returns.
// [Encode] and [Decode] convert messages to bytes and back. A [Signer] signs and verifies them, so
// that a value produced by corruption is never mistaken for evidence.
package protocol
