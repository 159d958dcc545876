package torture

import (
	"bytes"
	"fmt"
	"html"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

const (
	plotLeft, plotWidth     = 120.0, 1040.0
	laneHeight, chartHeight = 22.0, 64.0
	columns                 = 260

	ink, grey, green, amber = "#222222", "#c8c8c8", "#9fd3a8", "#f5b942"
	red, blue, violet       = "#d0342c", "#3b76b8", "#7b3fb5"
)

// picture is an SVG that is drawn from the top down, with time running across.
type picture struct {
	bytes.Buffer
	span time.Duration
	y    float64
}

func (p *picture) x(at time.Duration) float64 {
	return plotLeft + plotWidth*float64(min(at, p.span))/float64(p.span)
}

func (p *picture) box(x, y, width, height float64, colour, hint string) {
	fmt.Fprintf(p, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"><title>%s</title></rect>`+"\n", x, y, width, height, colour, html.EscapeString(hint))
}

func (p *picture) bar(from, to time.Duration, y, height float64, colour, hint string) {
	p.box(p.x(from), y, max(p.x(to)-p.x(from), 1.5), height, colour, hint)
}

func (p *picture) text(x, y float64, colour, format string, args ...any) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" fill="%s">%s</text>`+"\n", x, y, colour, html.EscapeString(fmt.Sprintf(format, args...)))
}

// stretches draws one bar for each run of samples with the same label, unless that is empty.
func (p *picture) stretches(samples []Sample, y, height float64, look func(Sample) (label, colour string)) {
	for len(samples) > 0 {
		label, colour := look(samples[0])
		n := 1
		for ; n < len(samples); n++ {
			if next, _ := look(samples[n]); next != label {
				break
			}
		}
		if label != "" {
			p.bar(samples[0].At, samples[min(n, len(samples)-1)].At, y, height, colour, label)
		}
		samples = samples[n:]
	}
}

func (p *picture) lane(r *Record, seat int) {
	samples := slices.DeleteFunc(slices.Clone(r.Samples), func(s Sample) bool { return s.Seat != seat })
	p.text(plotLeft-30, p.y+16, ink, "%s", cluster.Name(seat))
	p.stretches(samples, p.y+6, 14, func(s Sample) (string, string) {
		switch s.State {
		case cluster.Serving:
			return s.State, green
		case cluster.Silent:
			return s.State, grey
		}
		return s.State, amber
	})
	p.stretches(samples, p.y+11, 4, func(s Sample) (string, string) {
		if s.Leader != cluster.Name(seat) {
			return "", ""
		}
		return "leader", ink
	})
	for _, f := range r.Faults {
		if slices.Contains(f.Seats, seat) && f.Corrupts {
			p.bar(f.Start, f.End, p.y+1, 19, red, f.What)
		} else if slices.Contains(f.Seats, seat) {
			p.bar(f.Start, f.End, p.y+2, 4, blue, f.What)
		}
	}
	p.y += laneHeight
}

func (p *picture) chart(name, unit, colour string, values *[columns]float64) {
	p.y += 14
	top := slices.Max(values[:])
	p.text(10, p.y+chartHeight-18, ink, "%s", name)
	p.text(10, p.y+chartHeight-2, "#666666", "0 to %.0f%s", top, unit)
	p.box(plotLeft, p.y, plotWidth, chartHeight, "#f4f4f4", "")
	for i, value := range values {
		if value > 0 {
			height := max(chartHeight*value/top, 1)
			p.box(plotLeft+plotWidth*float64(i)/columns, p.y+chartHeight-height, plotWidth/columns, height, colour, fmt.Sprintf("%.0f%s", value, unit))
		}
	}
	p.y += chartHeight
}

func (p *picture) charts(r *Record) {
	var writes, failures, waits, memory, disk [columns]float64
	column := func(at time.Duration) int { return int(min(at*columns/p.span, columns-1)) }
	perSecond := columns / p.span.Seconds()
	for i := range r.Ops {
		op := &r.Ops[i]
		if op.Outcome == Unknown {
			failures[column(op.Return)] += perSecond
		} else if op.wrote() {
			c := column(op.Return)
			writes[c] += perSecond
			waits[c] = max(waits[c], (op.Return-op.Call).Seconds()*1000)
		}
	}
	for _, s := range r.Samples {
		for c := column(s.At); c <= column(s.At+time.Second); c++ {
			memory[c], disk[c] = max(memory[c], float64(s.Memory>>20)), max(disk[c], float64(s.Disk>>20))
		}
	}
	p.chart("writes", "/s", "#3d8f52", &writes)
	p.chart("slowest write", " ms", blue, &waits)
	p.chart("no answer", "/s", red, &failures)
	if slices.Max(memory[:]) > 0 {
		p.chart("most memory", " MiB", "#888888", &memory)
		p.chart("most disk", " MiB", "#888888", &disk)
	}
}

// timeline draws each replica's state and faults above what the clients felt.
func timeline(r *Record, j Judgement) []byte {
	p := &picture{span: max(r.LoadEnd, time.Second), y: 60}
	outcome, colour := "PASSED", "#2a7a3d"
	if !j.Passed() {
		outcome, colour = "FAILED", red
	}
	p.text(10, 22, colour, "%s", outcome)
	p.text(plotLeft, 22, ink, "%s", r.title())
	for i, key := range [][2]string{{green, "serving"}, {amber, "recovering"}, {grey, "silent"}, {ink, "leader"}, {red, "corruption"}, {blue, "other fault"}, {violet, "new epoch"}} {
		p.box(plotLeft+120*float64(i), 36, 12, 12, key[0], "")
		p.text(plotLeft+120*float64(i)+17, 47, ink, "%s", key[1])
	}
	for seat := range r.Replicas {
		p.lane(r, seat)
	}
	p.charts(r)
	for _, first := range r.newEpochs() {
		p.bar(first.Return, first.Return, 56, p.y-56, violet, fmt.Sprint("epoch ", first.Epoch))
	}
	step := (p.span/60/time.Second + 1) * 5 * time.Second
	for at := time.Duration(0); at <= p.span; at += step {
		p.box(p.x(at), p.y, 1, 5, ink, "")
		p.text(p.x(at)-8, p.y+19, ink, "%v", at)
	}
	return fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="1190" height="%.0f" font-family="sans-serif" font-size="13">
<rect width="1190" height="100%%" fill="white"/>
%s</svg>
`, p.y+30, p.Bytes())
}
