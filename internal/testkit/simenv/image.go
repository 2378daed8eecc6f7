package simenv

import "time"

// Image is a saved machine: a process with its memory, and its disk.
type Image struct {
	process  *Process
	disk     *Disk
	saveTime time.Duration
}

// SaveImage takes the running process off the host, which is then down with a copy of its disk.
func (h *Host) SaveImage() Image {
	image := Image{h.process, h.disk, h.simulator.now}
	h.process.isSaved = true
	h.Kill()
	return image
}

// ResumeImage continues image on the host, which must be down.
// If isClockSaved is set, its monotonic clock has not advanced since SaveImage.
func (h *Host) ResumeImage(image Image, isClockSaved bool) {
	h.requireDown("ResumeImage")
	p := image.process
	h.process, h.disk, h.isSilent, p.isSaved = p, image.disk, false, false
	if isClockSaved {
		p.monotonicOffset -= h.simulator.now - image.saveTime
	}
	p.resume()
}

// ResetConnections makes the host's process find at once that its connections are broken, as after ResumeImage.
func (h *Host) ResetConnections() {
	for _, peer := range h.simulator.hosts {
		for _, callback := range h.process.disconnectCallbacks {
			if peer != h {
				callback(peer.address)
			}
		}
	}
}
