// Package continuous runs continuous backups and their restores on the servers. journal/continuous-backup.md
// has the design.
//
// The metadata leader's server is the coordinator. It divides a job into ranges of keys, and sends each as a
// task to a server, which reads or writes the objects itself. A task has no effect that a repeat could spoil.
//
//	client.go        the gateway's side of the API's calls
//	coordinator.go   one leadership, and the record that it replicates
//	control.go       start and stop
//	status.go        the status, and its check of a backup that writes nothing
//	rounds.go        the chain of windows, and when a base is due
//	round_prefetch.go  the check and the timestamp of a round, which overlap a slow window
//	lineage.go       the claims that keep another history out of the archive, and the halt
//	job_health.go    the progress of a round or a base, and why it stands still
//	check_task.go    what the destination holds, before each round and in an audit
//	window_progress.go  the saved part of a window, from which the next leadership resumes
//	window_job.go    one window: seal each range, capture it, write the manifest
//	restore_job.go   one restore: plan, claim, dispatch, open
//	tasks.go         the tasks' messages, queues and polls
//	dispatcher.go    which server gets a task of a backup, and with which timeout
//	manifest_task.go the check of a window's objects, and the write of its manifest
//	capture_task.go  one range of a window, in steps that pacer.go spreads
//	restore_task.go  one range of a restore
//
// Everything of a Service runs on its loop. Only reads of a replica and of the object store leave it.
package continuous
