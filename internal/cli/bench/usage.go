package bench

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// process is one reading of a replica's Prometheus metrics. It is zero if there was no answer.
type process struct{ cpuSeconds, rss, started float64 }

func scrapeAll(ctx context.Context, urls []string) []process {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	processes := make([]process, len(urls))
	var group sync.WaitGroup
	for i, url := range urls {
		group.Go(func() { processes[i] = scrape(ctx, url) })
	}
	group.Wait()
	return processes
}

// scraper uses no proxy.
var scraper = http.Client{Transport: new(http.Transport)}

func scrape(ctx context.Context, url string) (p process) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return p
	}
	response, err := scraper.Do(request)
	if err != nil {
		return p
	}
	defer response.Body.Close()
	wanted := map[string]*float64{
		"process_cpu_seconds_total":     &p.cpuSeconds,
		"process_resident_memory_bytes": &p.rss,
		"process_start_time_seconds":    &p.started,
	}
	for lines := bufio.NewScanner(io.LimitReader(response.Body, 16<<20)); lines.Scan(); {
		name, value, _ := strings.Cut(lines.Text(), " ")
		if field := wanted[name]; field != nil {
			*field, _ = strconv.ParseFloat(value, 64)
		}
	}
	return p
}

func serversBetween(before, after []process) *Servers {
	if len(before) == 0 {
		return nil
	}
	s := &Servers{Listed: len(before)}
	for i, first := range before {
		// The start time is derived from the boot time, which wobbles by a second.
		if last := after[i]; first.rss > 0 && last.rss > 0 && last.cpuSeconds >= first.cpuSeconds && last.started-first.started < 2 {
			s.Measured++
			s.CPUSeconds += last.cpuSeconds - first.cpuSeconds
			s.LargestRSS = max(s.LargestRSS, int64(first.rss), int64(last.rss))
		}
	}
	return s
}

func ownCPUSeconds() float64 {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
