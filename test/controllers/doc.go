// Package controllers tests the clients for Go, Python and C, as they are installed: one set of cases
// for all, the guide's programs, and the example controllers through faults. clients/check builds those
// programs and runs these tests, which have the build tag controllers.
//
// The cases reach each client through a driver, `driver PRODUCER TIMEOUT_MS`. It reads a command
// from each line, and answers with a line that begins "= ". A callback prints one that begins "! ".
// Values are escaped as in a URL. A failure is "unavailable", "unknown" or "refused CODE".
//
//	get KEY                   VALUE, or missing
//	modified KEY              INDEX
//	list PREFIX               entries KEY=VALUE...
//	put KEY VALUE             ok          Each write may end with a sequence, "leased", "fenced" or "fenced" and a sequence,
//	swap KEY VALUE INDEX      ok or no    and its answer with "duplicate".
//	delete KEY                ok or no
//	add KEY DELTA             SUM
//	many STEP,STEP...         ok or no    A step is KEY=VALUE, KEY to delete it, or KEY@INDEX for a condition.
//	sequence                  the producer's latest
//	as PRODUCER               ok          Later sequences are that producer's.
//	stamp                     EPOCH INDEX
//	lease TTL                 ok          ! lost
//	lock NAME TTL wait|try|MS TOKEN       ! lost
//	lead NAME TTL VALUE       TOKEN       ! lost
//	leader NAME               TOKEN VALUE, or none
//	observe NAME              ok          ! leader TOKEN VALUE, ! leader none, ! refused CODE
//	remaining                 the milliseconds of the latest lease or lock
//	release                   ok
//	watch PREFIX              ok          ! snapshot KEY=VALUE..., ! change KEY=VALUE... DELETED..., ! refused CODE
//	follow KEY FILE           ok          ! value VALUE, ! value missing
//	known                     VALUE AGE_MS, VALUE undated, or nothing; "lost" may come first
//	fork                      ok          A child takes the commands, until
//	exit                      ok          it releases its lease, closes its client, and ends.
//
// $HEARTBEAT_MS sets the client's heartbeat.
// A new epoch prints "! epoch lost" if it may have lost the driver's latest write, and else "! epoch kept".
package controllers
