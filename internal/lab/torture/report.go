package torture

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"
)

// Save writes a record into a report directory.
func (r *Record) Save(dir string) error {
	file, err := os.Create(filepath.Join(dir, "history.jsonl"))
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffer)
	for i := 0; i < len(r.Ops) && err == nil; i++ {
		err = encoder.Encode(&r.Ops[i])
	}
	return errors.Join(err, buffer.Flush(), file.Close(), writeJSON(filepath.Join(dir, "run.json"), r, ""))
}

// Load reads what Save wrote.
func Load(dir string) (*Record, error) {
	r := new(Record)
	text, err := os.ReadFile(filepath.Join(dir, "run.json"))
	if err == nil {
		err = json.Unmarshal(text, r)
	}
	if err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(dir, "history.jsonl"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var op Op
		if err := decoder.Decode(&op); err != nil {
			return nil, err
		}
		r.Ops = append(r.Ops, op)
	}
	return r, nil
}

func writeJSON(path string, value any, indent string) error {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", indent)
	return errors.Join(encoder.Encode(value), os.WriteFile(path, text.Bytes(), 0o644))
}

// ErrFailed means that a promise was broken or could not be decided.
var ErrFailed = errors.New("the run failed")

// Report judges a record, prints the verdicts, and writes them and a timeline into dir.
func Report(r *Record, dir string, out io.Writer) error {
	j := Judge(r)
	var text bytes.Buffer
	printVerdicts(io.MultiWriter(&text, out), r, j)
	err := errors.Join(
		os.WriteFile(filepath.Join(dir, "verdicts.txt"), text.Bytes(), 0o644),
		writeJSON(filepath.Join(dir, "verdicts.json"), j, "  "),
		os.WriteFile(filepath.Join(dir, "timeline.svg"), timeline(r, j), 0o644),
	)
	if !j.Passed() {
		err = errors.Join(err, fmt.Errorf("%w; see %s", ErrFailed, dir))
	}
	return err
}

func (r *Record) title() string {
	return fmt.Sprintf("%s, seed %d: %d replicas, %d MiB of state, %d faults", r.Scenario, r.Seed, r.Replicas, r.StateBytes>>20, len(r.Faults))
}

func printVerdicts(out io.Writer, r *Record, j Judgement) {
	fmt.Fprintf(out, "\n%s\n\n", r.title())
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, v := range j.Verdicts {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d checked", v.Result, v.Name, v.Promise, v.Checked)
		if v.Violations > 0 {
			fmt.Fprintf(table, ", %d wrong", v.Violations)
		}
		fmt.Fprintln(table)
	}
	m, recovery := j.Measures, "not seen"
	if m.Recovery >= 0 {
		recovery = m.Recovery.Round(100 * time.Millisecond).String()
	}
	fmt.Fprintf(table, "\nrequests\t%d answered, %d refused, %d unknown\n", m.Answered, m.Refused, m.Unknown)
	if b := r.Background; b.Offered > 0 {
		fmt.Fprintf(table, "background requests\t%d offered, %d failed\n", b.Offered, b.Failed)
	}
	fmt.Fprintf(table, "longest write stall\t%v\n", m.LongestStall.Round(time.Millisecond))
	fmt.Fprintf(table, "slowest recovery\t%s\n", recovery)
	fmt.Fprintf(table, "new epochs, resets, leader changes\t%d, %d, %d\n", m.NewEpochs, m.Resets, m.LeaderChanges)
	fmt.Fprintf(table, "repair\t%d bytes\n", m.RepairBytes)
	fmt.Fprintf(table, "most memory, disk\t%d MiB, %d MiB\n", m.PeakMemory>>20, m.PeakDisk>>20)
	table.Flush()
	for _, note := range r.Notes {
		fmt.Fprintln(out, note)
	}
	for _, v := range j.Verdicts {
		for _, evidence := range v.Evidence {
			fmt.Fprintf(out, "\n%s: %s\n", v.Name, evidence)
		}
	}
}
