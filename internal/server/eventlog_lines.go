package server

import (
	"log/slog"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// The kinds of event that are neither notices nor states.
const (
	kindStarted = "started"
	kindEpoch   = "epoch"
	kindLeader  = "leader"
	kindBehind  = "fell-behind"
	kindBrief   = "brief-states"
	kindTrouble = "disk-trouble"
	kindEvicted = "evicted-connections"
	kindFull    = "full"
	kindSkew    = "clock-skew"
	kindHung    = "hung-connection"
	kindRefused = "refused-certificate"

	kindRollCall     = "roll-call"
	kindReset        = "reset"
	kindGoOn         = "go-on"
	kindLostRevision = "lost-revision"

	kindFileDamaged = "file-damaged"
	kindFilesIntact = "files-intact"
	kindUnrecorded  = "volumes-unrecorded"
	kindHidden      = "files-hidden"
	kindMoved       = "volume-taken"
)

type line struct {
	level slog.Level
	text  string
}

// lines has the level and the text of each kind of event. Events of normal operation are
// information. Damage, and anything that stops service or may lose data, is a warning.
var lines = map[any]line{
	kindStarted: {slog.LevelInfo, "started"},
	kindLeader:  {slog.LevelInfo, "following a leader"},
	kindBehind:  {slog.LevelInfo, "has fallen behind, and passes its requests to others meanwhile"},
	kindBrief:   {slog.LevelInfo, "was briefly in other states"},
	kindEpoch:   {slog.LevelWarn, "a new epoch has begun"},
	kindEvicted: {slog.LevelWarn, "clients hold too much, so it closed connections of the one that holds most"},
	kindFull:    {slog.LevelWarn, "has no room for more clients, so it refuses new connections"},
	kindHung:    {slog.LevelWarn, "ended connections whose calls went unanswered, so that their clients reconnect"},
	kindRefused: {slog.LevelWarn, "refused a connection for its certificate"},
	kindSkew:    {slog.LevelWarn, "a clock is wrong, or was when the epoch began"},
	kindTrouble: {slog.LevelError, "trouble with the disk"},

	kindRollCall:     {slog.LevelInfo, "a roll call opened the epoch, which keeps the data, the leases and the watches"},
	kindReset:        {slog.LevelWarn, "a reset opened the epoch, and `keelhaul epochs` says what it may have lost"},
	kindGoOn:         {slog.LevelWarn, "the group's authority has ordered it to go on without the dead"},
	kindLostRevision: {slog.LevelError, "a client names a revision that only a lost write can have had, so a majority of disks may have gone back in time"},

	kindFileDamaged: {slog.LevelError, "its configuration or keys are damaged or wrong, so it uses the last good copy"},
	kindFilesIntact: {slog.LevelInfo, "its configuration and keys are intact again"},
	kindUnrecorded:  {slog.LevelWarn, "cannot bring the record of its volumes up to date"},
	kindHidden:      {slog.LevelWarn, "goes on with the files that a volume now hides, until a majority serves without it"},
	kindMoved:       {slog.LevelWarn, "starts again on the volume that was mounted over its files, as after a boot"},

	replica.NoticeSetAside:   {slog.LevelWarn, "a new epoch may lack writes that it held, so it has set its history aside for `keelhaul export`"},
	replica.NoticeUnreadable: {slog.LevelWarn, "moved aside what it could not read, and goes on without it"},
	replica.NoticeWrongPatch: {slog.LevelError, "a patch in a checkpoint was wrong and is replaced; without corruption that is a bug"},
	replica.NoticeOverruled:  {slog.LevelWarn, "its quota or history is not the group's, which hold until a majority is configured alike"},

	consensus.StateStarting:   {slog.LevelInfo, "reading its disk and listening to the others"},
	consensus.StateIsolated:   {slog.LevelWarn, "hears no majority, so refuses requests"},
	consensus.StateDoubt:      {slog.LevelError, "in doubt: a confirmed write may be only on replicas that are absent, so it refuses requests"},
	consensus.StateResetting:  {slog.LevelInfo, "agreeing on a new epoch"},
	consensus.StateRepairing:  {slog.LevelInfo, "fetching what it lacks from the others"},
	consensus.StateElecting:   {slog.LevelInfo, "waiting for an election"},
	consensus.StateCatchingUp: {slog.LevelInfo, "catching up with the others"},
	consensus.StateStandby:    {slog.LevelInfo, "ready to be given a vote"},
	consensus.StateJoining:    {slog.LevelInfo, "waiting to be admitted as a voter"},
	consensus.StateServing:    {slog.LevelInfo, "serving"},

	protocol.NoticeElected:     {slog.LevelInfo, "elected leader"},
	protocol.NoticeSteppedDown: {slog.LevelInfo, "stepped down"},
	protocol.NoticeAdmitted:    {slog.LevelInfo, "admitted as a voter"},
	protocol.NoticeManifest:    {slog.LevelInfo, "the members have changed"},
	protocol.NoticeReturned:    {slog.LevelInfo, "its machine has booted, so it has no vote until it is admitted again"},
	protocol.NoticeHolesFilled: {slog.LevelInfo, "its log is whole again"},
	protocol.NoticeJumped:      {slog.LevelInfo, "went on from a newer checkpoint"},

	protocol.NoticeBlank:           {slog.LevelWarn, "its mark is missing or damaged, so it gives up its vote"},
	protocol.NoticeEvicted:         {slog.LevelWarn, "the group went on without it, so it joins afresh"},
	protocol.NoticeRecordLost:      {slog.LevelWarn, "part of its log is damaged"},
	protocol.NoticeAnchorDamaged:   {slog.LevelWarn, "its checkpoint is damaged, and is being repaired"},
	protocol.NoticeAnchorLost:      {slog.LevelWarn, "its checkpoint is damaged, and must be repaired before it serves"},
	protocol.NoticeMended:          {slog.LevelWarn, "a little of its memory was damaged, and is mended"},
	protocol.NoticeStateDamaged:    {slog.LevelWarn, "its memory failed a checksum, so it reloads from disk"},
	protocol.NoticeOutvoted:        {slog.LevelWarn, "its state differs from the majority's, so it reloads from disk"},
	protocol.NoticeSplit:           {slog.LevelWarn, "no majority agrees on the state, so it reloads from disk"},
	protocol.NoticeRestarted:       {slog.LevelWarn, "its bookkeeping failed a check, so it starts again from disk"},
	protocol.NoticeBelied:          {slog.LevelWarn, "replaying its log does not give a state that a majority confirmed"},
	protocol.NoticeRollback:        {slog.LevelWarn, "was shown proof that a confirmed write is missing"},
	protocol.NoticeResetCorrupt:    {slog.LevelWarn, "opens a new epoch, because a majority is corrupt"},
	protocol.NoticeResetHopeless:   {slog.LevelWarn, "opens a new epoch, because the old one cannot be carried on"},
	protocol.NoticeResetAlarm:      {slog.LevelWarn, "opens a new epoch, because of a restore, a rollback or an impossible counter"},
	protocol.NoticeResetGaveUp:     {slog.LevelWarn, "opens a new epoch, because doubt lasted too long"},
	protocol.NoticeResetPrecaution: {slog.LevelWarn, "opens a new epoch as a precaution, because most machines have booted and some stay away"},
	protocol.NoticeResetOrdered:    {slog.LevelWarn, "opens a new epoch, because the group's authority has declared the absent dead"},
	protocol.NoticeSalvagedState:   {slog.LevelWarn, "goes on from the state in its memory"},
	protocol.NoticeSalvagedPart:    {slog.LevelWarn, "goes on from what is left of a checkpoint"},
}
