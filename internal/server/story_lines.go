package server

import (
	"log/slog"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// The kinds of event that are neither notes nor states.
const (
	kindStarted = "started"
	kindEpoch   = "epoch"
	kindLeader  = "leader"
	kindBehind  = "fell-behind"
	kindBrief   = "brief-states"
	kindTrouble = "disk-trouble"
	kindEvicted = "evicted-connections"
	kindHung    = "hung-connection"
)

type line struct {
	level slog.Level
	text  string
}

// lines puts each kind of event into words. What the group takes in its stride is
// information; damage, and whatever stops service or may lose data, is a warning.
var lines = map[any]line{
	kindStarted: {slog.LevelInfo, "started"},
	kindLeader:  {slog.LevelInfo, "following a leader"},
	kindBehind:  {slog.LevelInfo, "has fallen behind, and passes its requests to others meanwhile"},
	kindBrief:   {slog.LevelInfo, "was briefly in other states"},
	kindEpoch:   {slog.LevelWarn, "a new epoch has begun"},
	kindEvicted: {slog.LevelWarn, "clients hold too much, so it closed connections of the one that holds most"},
	kindHung:    {slog.LevelWarn, "ended connections whose calls went unanswered, so that their clients reconnect"},
	kindTrouble: {slog.LevelError, "trouble with the disk"},

	replica.NoteOverruled: {slog.LevelWarn, "its quota or history is not the group's, which hold until a majority is configured alike"},

	core.StateStarting:   {slog.LevelInfo, "reading its disk and listening to the others"},
	core.StateIsolated:   {slog.LevelWarn, "hears no majority, so refuses requests"},
	core.StateDoubt:      {slog.LevelWarn, "in doubt: a confirmed write may be only on an absent replica"},
	core.StateResetting:  {slog.LevelInfo, "agreeing on a new epoch"},
	core.StateRepairing:  {slog.LevelInfo, "fetching what it lacks from the others"},
	core.StateElecting:   {slog.LevelInfo, "waiting for an election"},
	core.StateCatchingUp: {slog.LevelInfo, "loading its state and replaying the log"},
	core.StateJoining:    {slog.LevelInfo, "waiting to be admitted as a voter"},
	core.StateServing:    {slog.LevelInfo, "serving"},

	core.NoteElected:     {slog.LevelInfo, "elected leader"},
	core.NoteSteppedDown: {slog.LevelInfo, "stepped down"},
	core.NoteAdmitted:    {slog.LevelInfo, "admitted as a voter"},
	core.NoteHolesFilled: {slog.LevelInfo, "its log is whole again"},
	core.NoteJumped:      {slog.LevelInfo, "went on from a newer checkpoint"},

	core.NoteBlank:         {slog.LevelWarn, "its mark is missing or damaged, so it gives up its vote"},
	core.NoteEvicted:       {slog.LevelWarn, "the group went on without it, so it joins afresh"},
	core.NoteRecordLost:    {slog.LevelWarn, "part of its log is damaged"},
	core.NoteAnchorDamaged: {slog.LevelWarn, "its checkpoint is damaged, and is being mended"},
	core.NoteAnchorLost:    {slog.LevelWarn, "its checkpoint is damaged, and must be mended before it serves"},
	core.NoteStateDamaged:  {slog.LevelWarn, "its memory failed a checksum, so it reloads from disk"},
	core.NoteOutvoted:      {slog.LevelWarn, "its state differs from the majority's, so it reloads from disk"},
	core.NoteSplit:         {slog.LevelWarn, "no majority agrees on the state, so it reloads from disk"},
	core.NoteRestarted:     {slog.LevelWarn, "its bookkeeping failed a check, so it starts again from disk"},
	core.NoteRollback:      {slog.LevelWarn, "was shown proof that a confirmed write is missing"},
	core.NoteResetCorrupt:  {slog.LevelWarn, "opens a new epoch, because a majority is corrupt"},
	core.NoteResetHopeless: {slog.LevelWarn, "opens a new epoch, because the old one cannot be carried on"},
	core.NoteResetAlarm:    {slog.LevelWarn, "opens a new epoch, because of a restore, a rollback or an impossible counter"},
	core.NoteResetGaveUp:   {slog.LevelWarn, "opens a new epoch, because doubt lasted too long"},
	core.NoteSalvagedState: {slog.LevelWarn, "goes on from the state in its memory"},
	core.NoteSalvagedPart:  {slog.LevelWarn, "goes on from what is left of a checkpoint"},
}
