package disk

import "testing"

func TestCorruptSizeDoesNotGrowTheScratchBuffer(t *testing.T) {
	file, err := NewMemory(0).Create("blobs")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := file.WriteAt([]byte("a blob"), 0); err != nil {
		t.Fatal(err)
	}
	for offset, want := range map[int64]string{2: "blob", 100: "", Block: ""} {
		var scratch []byte
		if got := ReadBulk(file, &scratch, offset, 16<<20, false); string(got) != want || cap(scratch) > 4*Block {
			t.Errorf("at %d: %q, in a buffer of %d bytes", offset, got, cap(scratch))
		}
	}
}
